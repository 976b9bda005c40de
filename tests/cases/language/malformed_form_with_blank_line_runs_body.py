# A procedure definition with a read error has no effect. If its body has a blank line or
# a comment in column 1, the rest of the body runs as top-level forms, although the whole input has
# arrived. The control has no blank line.
# case: severity=1
from harness import IS_CONTROL, check_condition, run_alate, write_file

path = write_file("results.csv", "pnl\n1\n")
blank_line = "" if IS_CONTROL else "\n"
result = run_alate("repl", input_text='(define (reset-results)\n  (display "C:\\data")\n'
                                      f'{blank_line}  (delete-file "{path.name}"))\n')
check_condition(path.exists(), f"{path.name} still exists", result.stdout)
