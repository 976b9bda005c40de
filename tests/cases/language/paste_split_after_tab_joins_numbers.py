# Pasted tab-separated numbers keep their tabs, also if the paste arrives in two parts, as over SSH,
# and the first ends with a tab. The control splits the paste one byte later.
# case: severity=1 timeout=40
import os
import pty
import re
import select
import signal
import time

from harness import ALATE, IS_CONTROL, TEMPORARY_DIRECTORY, check_equal

pid, terminal = pty.fork()
if pid == 0:
    os.execve(ALATE, [ALATE, "repl", "--threads=1"], {
        **os.environ, "TERM": "xterm", "ALATE_HISTORY_FILE": str(TEMPORARY_DIRECTORY / "history")})


def read_until(pattern: bytes) -> bytes:
    output = b""
    while not re.search(pattern, output):
        assert select.select([terminal], [], [], 10)[0], output
        output += os.read(terminal, 4096)
    return output


try:
    paste = b"(format \"sum=~a\" (+ 101\t102\t103\t104))"
    if b"\x1b[?2004h" in read_until(b"> "):
        paste = b"\x1b[200~" + paste + b"\x1b[201~"
    split_index = paste.index(b"103") + IS_CONTROL
    for part in (paste[:split_index], paste[split_index:], b"\r"):
        time.sleep(0.3)
        os.write(terminal, part)
    check_equal("the sum", [b"410"], re.findall(rb"sum=(\d+)", read_until(rb'sum=\d+"')))
finally:
    os.kill(pid, signal.SIGKILL)
