# Ctrl-C ends all work of the evaluation. The pending `read-line` of a killed
# process on another node stays at the port's home, and consumes the next line of input.
# In the control, the killed reader is on the client.
# case: severity=1
import os
import pty
import select
import signal
import subprocess
import time

from harness import ALATE, IS_CONTROL, check_condition

controller, terminal = pty.openpty()
repl = subprocess.Popen([ALATE, "repl", "--nodes=1"], stdin=terminal, stdout=subprocess.PIPE,
                        stderr=subprocess.STDOUT, bufsize=0)


def read_until(text: bytes) -> str:
    assert repl.stdout
    output = b""
    while text not in output and select.select([repl.stdout], [], [], 15)[0]:
        data = repl.stdout.read(4096)
        if not data:
            break
        output += data
    return output.decode()


def type_line(line: str) -> None:
    os.write(controller, line.encode() + b"\n")
    time.sleep(1.5)


try:
    read_until(b"> ")
    type_line("(read-line)" if IS_CONTROL else "(await (async (lambda () (read-line))))")
    repl.send_signal(signal.SIGINT)
    read_until(b"interrupted")
    time.sleep(2)
    # The pause lets the killed reader's request take the line before the new reader waits.
    type_line("(begin (sleep 2.5) (list (read-line) 'end))")
    for line in ("100", "200"):
        type_line(line)
    result = read_until(b" end)")
finally:
    repl.kill()
check_condition('("100" end)' in result, '("100" end)', result)
