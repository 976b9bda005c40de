# The REPL survives Ctrl-C. After two interrupts that arrive while it writes a
# large result to a full pipe, `display` still works and later results are written.
# case: severity=2
import signal
import subprocess
import time

from harness import ALATE, IS_CONTROL, check_condition

repl = subprocess.Popen([ALATE, "repl"], stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                        stderr=subprocess.PIPE, text=True)
print("(iota 100000)", file=repl.stdin, flush=True)
time.sleep(1)
for _ in range(0 if IS_CONTROL else 2):
    repl.send_signal(signal.SIGINT)
    time.sleep(0.3)
output, errors = repl.communicate('(display "hello\\n")\n(+ 40 2)\n')
check_condition(output.endswith("hello\n42\n"), "output that ends with hello and 42",
                f"{output[-20:]!r}, stderr {errors!r}, exit status {repl.returncode}")
