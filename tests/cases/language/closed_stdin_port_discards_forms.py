# After a form that reads stdin, the piped REPL continues after what it has read.
# If the form closes the port, as `call-with-port` does, the buffered forms are discarded with
# no error and status 0, and evaluation continues in the middle of the text that arrives later.
# case: severity=1
from harness import IS_CONTROL, check_condition, run_alate

form = "(read-line)" if IS_CONTROL else "(call-with-port (current-input-port) read-line)"
result = run_alate("repl", input_text=f"(define ticker {form})\nACME\n(list 'ticker ticker)\n")
check_condition('(ticker "ACME")' in result.stdout or result.returncode != 0,
                '(ticker "ACME") or a non-zero status', (result.returncode, result.stdout))
