# After a reimport, an expansion in another library uses the new helper of an unchanged macro, even
# if that has moved into the library of the macro. In the control, it was always there.
# case: severity=1
from harness import IS_CONTROL, check_equal, run_alate, write_file

TEMPLATE = """(define-library (fees) (export net) (import (scheme base) {})
  (begin (define-syntax net (syntax-rules () ((_ amount) (subtract-fee amount)))) {}))"""
HELPER = "(define (subtract-fee amount) (- amount {}))"
write_file("util.sld", f"""(define-library (util) (export subtract-fee) (import (scheme base))
  (begin {HELPER.format(1)}))""")
write_file("fees.sld",
           TEMPLATE.format("", HELPER.format(1)) if IS_CONTROL else TEMPLATE.format("(util)", ""))
write_file("fees.new", TEMPLATE.format("", HELPER.format(2)))
write_file("bonds.sld", """(define-library (bonds) (export price-bond) (import (scheme base) (fees))
  (begin (define (price-bond) (net 100))))""")
output = run_alate("repl", input_text="""
(import (fees))
(import (bonds))
(let ((form (call-with-input-file "fees.new" read)))
  (call-with-output-file "fees.sld" (lambda (port) (write form port))))
(import (fees))
(list (price-bond) (net 100))
""").stdout.strip().splitlines()[-1]
check_equal("the prices", "(98 98)", output)
