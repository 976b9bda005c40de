# CLIENT3, docs/repl.md: Ctrl-R searches the history, also for text that is pasted. The marks of
# the paste do not become input. The control types the text.
# case: severity=3 timeout=40
import os
import pty
import select
import signal

from harness import ALATE, IS_CONTROL, TEMPORARY_DIRECTORY, check_condition

pid, terminal = pty.fork()
if pid == 0:
    os.execve(ALATE, [ALATE, "repl", "--threads=1"], {
        **os.environ, "TERM": "xterm", "ALATE_HISTORY_FILE": str(TEMPORARY_DIRECTORY / "history")})


def send_keys(keys: bytes, expected_output: bytes = b"") -> bytes:
    """Returns the output, after waiting up to 5 s for `expected_output`."""
    os.write(terminal, keys)
    output = b""
    while select.select([terminal], [], [], 0.5 if expected_output in output else 5)[0]:
        output += os.read(terminal, 4096)
    return output


try:
    send_keys(b"", b"> ")
    send_keys(b"(+ 4200 1)\r", b"4201")
    output = send_keys(b"(+ 1 1)\r", b"2\r\n") + send_keys(b"\x12", b"bck:")
    # A terminal marks a paste if the last request for that mode has enabled it.
    has_marks = output.rfind(b"\x1b[?2004h") > output.rfind(b"\x1b[?2004l") and not IS_CONTROL
    send_keys(b"\x1b[200~4200\x1b[201~" if has_marks else b"4200")
    output = send_keys(b"\r", b"4201")
    check_condition(b"4201" in output, "4201", output)
finally:
    os.kill(pid, signal.SIGKILL)
