# After a form that reads stdin, the piped REPL continues after what it has read.
# That includes a form that closes the port, as `call-with-port` does.
# case: severity=1
from harness import IS_CONTROL, check_equal, run_alate

form = "(read-line)" if IS_CONTROL else "(call-with-port (current-input-port) read-line)"
result = run_alate("repl", input_text=f"(define ticker {form})\nACME\n(list 'ticker ticker)\n")
check_equal("(status, output)", (0, '(ticker "ACME")\n'), (result.returncode, result.stdout))
