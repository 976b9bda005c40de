# An operand that prints the cell to a string port and takes the text back depends on the cell, also
# if it calls `get-output-string` through an alias or a closure. The control calls it by name.
# case: severity=1
from harness import IS_CONTROL, check_total_or_error

TEMPLATE = """(begin
  (define total 1)
  (define port->string get-output-string)
  (define (make-reader port) (lambda () (get-output-string port)))
  (define (copy-total)
    (let ((port (open-output-string)))
      (write total port)
      (sleep 0.05)
      (string->number {0})))
  (parallel-map (lambda (index) (set! total (+ total (copy-total)))) (iota 6))
  total)"""
for expression in (["(get-output-string port)"] if IS_CONTROL else
                   ["(port->string port)", "((make-reader port))"]):
    check_total_or_error(f"six doublings with {expression}", 64, TEMPLATE.format(expression))

OUTER_PORT_TEMPLATE = """(begin
  (define total 1)
  (define take-text get-output-string)
  (define (make-port-reader port) (lambda () (get-output-string port)))
  (define (copy-total-to port read-text)
    (write total port)
    (sleep 0.05)
    (string->number {0}))
  (parallel-map (lambda (index)
                  (let* ((port (open-output-string)) (read-text (make-port-reader port)))
                    (set! total (+ total (copy-total-to port read-text)))))
                (iota 6))
  total)"""
for expression in (["(get-output-string port)"] if IS_CONTROL else
                   ["(take-text port)", "(read-text)"]):
    check_total_or_error(f"six doublings with an outer port and {expression}", 64,
                         OUTER_PORT_TEMPLATE.format(expression))
