# A piped REPL evaluates all of its input. If stdin has O_NONBLOCK, as a parent
# with an event loop can leave it, a pause in the input ends the REPL with status 0.
# case: severity=1
import contextlib
import os
import subprocess
import time

from harness import ALATE, IS_CONTROL, check_equal

read_descriptor, write_descriptor = os.pipe()
os.set_blocking(read_descriptor, IS_CONTROL)
os.write(write_descriptor, b"(+ 1 1)\n")
with subprocess.Popen([ALATE, "repl"], stdin=read_descriptor, stdout=subprocess.PIPE,
                      stderr=subprocess.STDOUT, text=True) as repl:
    assert repl.stdout
    output = repl.stdout.readline()
    time.sleep(1)
    with contextlib.suppress(BrokenPipeError):
        os.write(write_descriptor, b"(+ 2 2)\n")
    os.close(write_descriptor)
    output += repl.stdout.read()
check_equal("the status and the results", (0, ["2", "4"]), (repl.returncode, output.split()))
