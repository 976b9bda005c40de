# The progress bar keeps the text that the program has written on an unfinished line.
# case: severity=3
import contextlib
import os
import pty
import re
import subprocess

from harness import ALATE, IS_CONTROL, check_condition, write_file

TASK_SECONDS = 0.1 if IS_CONTROL else 1.5
path = write_file("main.scm", f"""
(for-each (lambda (shock)
            (display (parallel-map (lambda (spot) (sleep {TASK_SECONDS}) (+ spot shock))
                                   '(100 200))))
          '(1 2 3))
(newline)""")
controller, terminal = pty.openpty()
subprocess.run([ALATE, "run", path], stdout=terminal, stderr=terminal, check=True,
               env={**os.environ, "TERM": "xterm"})
os.close(terminal)
output = b""
with contextlib.suppress(OSError):
    while data := os.read(controller, 1 << 16):
        output += data
lines, column = [""], 0
for token in re.findall(r"\x1b\[K|.", output.decode(), re.DOTALL):
    if token == "\n":
        lines.append("")
    elif token == "\r":
        column = 0
    elif token == "\x1b[K":
        lines[-1] = lines[-1][:column]
    else:
        lines[-1] = lines[-1][:column] + token + lines[-1][column + 1:]
        column += 1
expected = ["(101 201)", "(102 202)", "(103 203)"]
check_condition(all(text in "".join(lines) for text in expected), expected, lines)
