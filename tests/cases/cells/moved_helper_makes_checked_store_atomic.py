# A file imports a library whose macro's helper has moved, and raises before it redefines a callee.
# The update of a direct user of the old helper stays checked. In the control, no helper moves.
# case: severity=1
from harness import IS_CONTROL, check_condition, run_alate, write_file

TEMPLATE = """(define-library (fees) (export net) (import (scheme base) {})
  (begin (define-syntax net (syntax-rules () ((_ amount) (subtract-fee amount)))) {}))"""
HELPER = "(define (subtract-fee amount) amount)"
write_file("util.sld", f"""(define-library (util) (export subtract-fee) (import (scheme base))
  (begin {HELPER}))""")
write_file("fees.sld", TEMPLATE.format("(util)", ""))
write_file("fees.new", TEMPLATE.format("(util)", 1) if IS_CONTROL else TEMPLATE.format("", HELPER))
write_file("flat.scm", '(import (fees)) (error "no rates") (define (compute-interest) 1)')
output = run_alate("repl", "--nodes=2", input_text="""
(import (fees) (util))
(define balance 1)
(define (compute-interest) (let ((amount balance)) (sleep 0.05) amount))
(define (accrue!) (subtract-fee 1) (set! balance (+ balance (compute-interest))))
(let ((form (call-with-input-file "fees.new" read)))
  (call-with-output-file "fees.sld" (lambda (port) (write form port))))
(guard (raised (#t 'raised))
  (guard (raised (#t #f)) (load "flat.scm"))
  (parallel-map (lambda (index) (accrue!)) (iota 6))
  balance)
""").stdout.strip()
check_condition(output in ("64", "raised"), "64 or an error from six doublings", output)
