# With piped input, each result is written on its own line, also after output that does
# not end with a newline.
# case: severity=3
from harness import IS_CONTROL, check_equal, run_alate

first_form = '(display "1\\n")' if IS_CONTROL else '(display "1")'
check_equal("the output lines", ["1", "2"],
            run_alate("repl", input_text=f"{first_form}\n(+ 1 1)\n").stdout.splitlines())
