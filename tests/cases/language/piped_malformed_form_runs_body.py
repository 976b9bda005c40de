# With piped input, a form with a read error is reported and evaluation continues with
# the next form. No part of the malformed form is evaluated, wherever a read of stdin ends.
# case: severity=1
import subprocess

from harness import ALATE, IS_CONTROL, TEMPORARY_DIRECTORY, check_condition, write_file

READ_SIZE = 65536
FORM_START = '(define (remove-results)\n  (display "removing C:\\data")\n'
FORM_END = '  (delete-file "results.csv"))\n'
results_path = write_file("results.csv", "desk,pnl\n")
comment = "" if IS_CONTROL else ";" * (READ_SIZE - len(FORM_START) - 1) + "\n"
with write_file("input.scm", comment + FORM_START + FORM_END).open() as stdin:
    subprocess.run([ALATE, "repl"], stdin=stdin, cwd=TEMPORARY_DIRECTORY, capture_output=True)
check_condition(results_path.exists(), "results.csv exists, because nothing calls remove-results",
                "results.csv was deleted")
