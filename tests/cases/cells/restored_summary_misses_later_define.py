# A file fails to replace a procedure with one that reads the cell. A later `define` makes a callee
# of the previous procedure read it, so the update is checked. The control does not load the file.
# case: severity=1
from harness import ALATE, IS_CONTROL, Client, check_condition, write_file

path = write_file("interest.scm", '(error "no rates") (define (compute-interest) balance)')
client = Client([ALATE, "repl", "--nodes=2"])
client.run_setup("(define balance 1)")
client.run_setup("(define (get-base) 1)")
client.run_setup("(define (compute-interest) (let ((amount (get-base))) (sleep 0.05) amount))")
if not IS_CONTROL:
    client.run_setup(f'(guard (raised (#t #f)) (load "{path}"))')
client.run_setup("(define (accrue!) (set! balance (+ balance (compute-interest))))")
client.run_setup("(define (get-base) balance)")
result = client.evaluate_source("""(guard (raised (#t 'raised))
  (parallel-map (lambda (index) (accrue!)) (iota 6))
  balance)""")
check_condition(result in ("64", "raised"), "64 or an error from six doublings", result)
