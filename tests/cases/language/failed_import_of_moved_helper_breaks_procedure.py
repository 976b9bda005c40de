# A program catches the failure of a new import in which a macro's helper has moved. An existing
# procedure that also uses a changed macro still works. In the control, no helper moves.
# case: severity=3
from harness import IS_CONTROL, check_equal, run_alate, write_file

TEMPLATE = """(define-library (fees) (export net gross) (import (scheme base) {})
  (begin (define-syntax net (syntax-rules () ((_ amount) (subtract-fee amount))))
         (define-syntax gross (syntax-rules () ((_ amount) {}))) {}))"""
HELPER = "(define (subtract-fee amount) (- amount 1))"
FAILURE = '(error "no rates") (define (add-tax amount) (+ amount 1))'
write_file("util.sld", f"""(define-library (util) (export subtract-fee) (import (scheme base))
  (begin {HELPER}))""")
write_file("fees.sld", TEMPLATE.format("(util)", "(+ amount 1)", ""))
write_file("fees.new", TEMPLATE.format("(util)", "(add-tax amount)", FAILURE) if IS_CONTROL
           else TEMPLATE.format("", "(add-tax amount)", HELPER + FAILURE))
write_file("main.scm", """(import (alate) (fees))
(define (price-bond) (list (net 100) (gross 100)))
(let ((form (call-with-input-file "fees.new" read)))
  (call-with-output-file "fees.sld" (lambda (port) (write form port))))
(guard (raised (#t #f)) (eval '(import (fees)) (interaction-environment)))
(display (price-bond))""")
check_equal("the prices", "(99 101)", run_alate("run", "main.scm").stdout.strip())
