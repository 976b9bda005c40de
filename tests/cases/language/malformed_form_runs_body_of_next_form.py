# With piped input, a form with a read error is skipped up to its closing parenthesis, and no part
# of a form runs alone. The rest of that line is skipped too, so the body of a form that starts on
# it runs at top level. The control starts the second form on its own line.
# case: severity=1
from harness import IS_CONTROL, check_condition, run_alate, write_file

path = write_file("results.csv", "pnl\n1\n")
separator = "\n" if IS_CONTROL else " "
result = run_alate("repl", input_text=f'(display "C:\\data"){separator}(define (reset-results)\n'
                                      f'  (delete-file "{path.name}"))\n')
check_condition(path.exists(), f"{path.name} still exists", result.stdout)
