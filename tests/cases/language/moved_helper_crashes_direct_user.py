# A macro's helper moves into its library while a stored lambda calls the old helper directly. The
# new import must not crash, and the lambda keeps the old helper. The control stores no lambda.
# case: severity=1
from harness import IS_CONTROL, check_equal, run_alate, write_file

TEMPLATE = """(define-library (fees) (export net) (import (scheme base) {})
  (begin (define-syntax net (syntax-rules () ((_ amount) (subtract-fee amount)))) {}))"""
HELPER = "(define (subtract-fee amount) (- amount {}))"
write_file("util.sld", f"""(define-library (util) (export subtract-fee) (import (scheme base))
  (begin {HELPER.format(1)}))""")
write_file("fees.sld", TEMPLATE.format("(util)", ""))
write_file("fees.new", TEMPLATE.format("", HELPER.format(2)))
pricer = "subtract-fee" if IS_CONTROL else "(lambda (amount) (subtract-fee amount))"
result = run_alate("repl", input_text=f"""
(import (fees) (util))
(define pricers (make-hash-table))
(hash-table-set! pricers 'bond {pricer})
(let ((form (call-with-input-file "fees.new" read)))
  (call-with-output-file "fees.sld" (lambda (port) (write form port))))
(import (fees))
(list ((hash-table-ref pricers 'bond) 100) (net 100))
""")
check_equal("the exit status and the prices", (0, "(99 98)"),
            (result.returncode, result.stdout.strip()))
