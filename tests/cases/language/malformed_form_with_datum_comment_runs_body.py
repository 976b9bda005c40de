# With piped input, "a form with a read error is skipped up to its closing parenthesis". If the form
# has a `#;` comment of several lines, the rest of its body is evaluated at top level instead. If
# the comment is on the form's last line, all later input is skipped. The control has no comment.
# case: severity=1
from harness import IS_CONTROL, check_equal, run_alate, write_file

data_path = write_file("positions.csv", "ticker\nIBM\n")
comment = "" if IS_CONTROL else '#;(log-event "reset"\n               "positions")'
run_alate("repl", input_text=f"""(define (reset-positions!)
  (display #\\spce)
  {comment}
  (delete-file "positions.csv"))
""")
has_file = data_path.exists()

comment = "" if IS_CONTROL else "#;0.25"
output = run_alate("repl", input_text=f"(list #\\spce {comment} 0.5)\n(+ 40 2)\n").stdout
check_equal("(positions.csv exists, the next form was evaluated)", (True, True),
            (has_file, output.endswith("42\n")))
