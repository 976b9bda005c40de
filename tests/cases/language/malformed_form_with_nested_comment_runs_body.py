# With piped input, a form with a read error is skipped up to its closing parenthesis. The skip
# ends a nested block comment at its first "|#", so a parenthesis in the comment closes the form
# and the rest of the body runs. The control's comment is not nested.
# case: severity=1
from harness import IS_CONTROL, check_condition, run_alate, write_file

path = write_file("results.csv", "pnl\n1\n")
inner_comment = "" if IS_CONTROL else "#| obsolete |#"
result = run_alate("repl", input_text='(define (reset-results)\n  (display "C:\\data")\n'
                                      f"  #| {inner_comment} 1) back up first |#\n"
                                      f'  (delete-file "{path.name}"))\n')
check_condition(path.exists(), f"{path.name} still exists", result.stdout)
