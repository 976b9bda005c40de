# A pasted form is evaluated as written, or raises. A line of
# over 4,095 bytes that is pasted while an evaluation runs loses the rest of its text silently.
# The control pastes at the prompt.
# case: severity=1
import os
import pty
import re
import select
import subprocess
import threading
import time

from harness import ALATE, IS_CONTROL, TEMPORARY_DIRECTORY, check_condition

PRICE_COUNT = 1000
controller, terminal = pty.openpty()
repl = subprocess.Popen([ALATE, "repl"], stdin=terminal, stdout=terminal, stderr=terminal, env={
    **os.environ, "TERM": "xterm", "ALATE_HISTORY_FILE": str(TEMPORARY_DIRECTORY / "history")})


def read_until(pattern: str) -> str:
    output = ""
    while not (match := re.search(pattern, output)) and select.select([controller], [], [], 15)[0]:
        output += os.read(controller, 1 << 16).decode()
    return match.group() if match else output[-200:]


prices = " ".join(f"{100 + index}.25" for index in range(PRICE_COUNT))
try:
    read_until("> ")
    os.write(controller, b"(sleep 2)\r")
    time.sleep(4 if IS_CONTROL else 1)
    text = f"(list 'count (length '({prices}\r)))\r".encode()
    threading.Thread(target=os.write, args=(controller, text), daemon=True).start()
    result = read_until(r"\(count \d+\)|error")
finally:
    repl.kill()
check_condition(result in (f"(count {PRICE_COUNT})", "error"), f"(count {PRICE_COUNT})", result)
