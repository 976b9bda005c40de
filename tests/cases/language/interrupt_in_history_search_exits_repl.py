# CLIENT3: Ctrl-C during a search of the history discards the input, and the REPL keeps its
# definitions. The control leaves the search with Ctrl-G before Ctrl-C.
# case: severity=1 timeout=40
import contextlib
import os
import pty
import select
import signal
import time

from harness import ALATE, IS_CONTROL, TEMPORARY_DIRECTORY, check_condition

pid, terminal = pty.fork()
if pid == 0:
    os.execve(ALATE, [ALATE, "repl", "--threads=1"], {
        **os.environ, "TERM": "xterm", "ALATE_HISTORY_FILE": str(TEMPORARY_DIRECTORY / "history")})


def send_keys(keys: bytes, expected_output: bytes) -> bool:
    """Returns whether the REPL prints `expected_output` within 10 s of `keys`."""
    output = b""
    with contextlib.suppress(OSError):  # The REPL has exited.
        os.write(terminal, keys)
        while expected_output not in output and select.select([terminal], [], [], 10)[0]:
            output += os.read(terminal, 4096)
    time.sleep(0.5)
    return expected_output in output


assert send_keys(b"", b"> ")
assert send_keys(b"(define notional 4200) (+ notional 1)\r", b"4201")
assert send_keys(b"\x12def", b"bck:")
if IS_CONTROL:
    send_keys(b"\x07", b"")
send_keys(b"\x03", b"\n")
has_definition = send_keys(b"(+ notional 2)\r", b"4202")
os.kill(pid, signal.SIGKILL)
status = os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1])
check_condition(has_definition, "4202", f"no result; the REPL has the exit status {status}")
