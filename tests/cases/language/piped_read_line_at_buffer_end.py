# A form that reads stdin gets the input that follows it, with the same result wherever a
# read of stdin ends. Here one ends between the form and its line feed.
# case: severity=1
import subprocess

from harness import ALATE, IS_CONTROL, check_equal, write_file

READ_SIZE = 65536
FORM = "(read-line)"
comment = "" if IS_CONTROL else ";" * (READ_SIZE - len(FORM) - 1) + "\n"
with write_file("input.scm", f"{comment}{FORM}\n101.5\n").open() as stdin:
    result = subprocess.run([ALATE, "repl"], stdin=stdin, capture_output=True, text=True)
check_equal("the output lines", ['"101.5"'], result.stdout.splitlines())
