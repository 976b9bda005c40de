# CLIENT3: the REPL edits a form of 29 lines in a terminal of 24 rows, and keeps its definitions.
# The control has a terminal of 50 rows.
# case: severity=1 timeout=40
import contextlib
import fcntl
import os
import pty
import select
import signal
import struct
import termios
import time

from harness import ALATE, IS_CONTROL, TEMPORARY_DIRECTORY, check_condition

HOME_KEY, END_KEY = b"\x1b[H", b"\x1b[F"
pid, terminal = pty.fork()
if pid == 0:
    fcntl.ioctl(0, termios.TIOCSWINSZ, struct.pack("4H", 50 if IS_CONTROL else 24, 80, 0, 0))
    os.execve(ALATE, [ALATE, "repl", "--threads=1"], {
        **os.environ, "TERM": "xterm", "ALATE_HISTORY_FILE": str(TEMPORARY_DIRECTORY / "history")})


def send_keys(keys: bytes, expected_output: bytes = b"") -> bool:
    """Returns whether the REPL prints `expected_output` within 10 s of `keys`."""
    output = b""
    with contextlib.suppress(OSError):  # The REPL has exited.
        os.write(terminal, keys)
        while select.select([terminal], [], [], 0.3 if expected_output in output else 10)[0]:
            output += os.read(terminal, 4096)
    time.sleep(0.1)
    return expected_output in output


assert send_keys(b"", b"> ")
assert send_keys(b"(define notional 4200) (+ notional 1)\r", b"4201")
send_keys(b"(define (compute-price spot)\r" + b"  (set! spot (+ spot 1))\r" * 28)
send_keys(HOME_KEY)
send_keys(END_KEY)
send_keys(b"(+" + b" spot" * 20 + b"))\r")
has_definition = send_keys(b"(+ notional 2)\r", b"4202")
os.kill(pid, signal.SIGKILL)
status = os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1])
check_condition(has_definition, "4202", f"no result; the REPL has the exit status {status}")
