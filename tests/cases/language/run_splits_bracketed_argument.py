# `command-line` returns the program's arguments as they were passed after `--`.
# case: severity=1
from harness import IS_CONTROL, check_equal, run_alate, write_file

arguments = ["0.95,0.99", "EUR"] if IS_CONTROL else ["[0.95,0.99]", "[]", "[EUR]"]
program_path = write_file(
    "main.scm", "(for-each (lambda (text) (display text) (newline)) (cdr (command-line)))")
check_equal("the arguments", arguments,
            run_alate("run", program_path, "--", *arguments).stdout.splitlines())
