# After a change of both a macro and its private helper, an old expansion does not call the new
# helper, whose parameters are in another order. The control renames the helper.
# case: severity=1
from harness import IS_CONTROL, check_equal, run_alate, write_file

TEMPLATE = "(define-library (fees) (export subtract-fee) (import (scheme base)) (begin {}))"
write_file("fees.sld", TEMPLATE.format("""
  (define (subtract amount fee) (- amount fee))
  (define-syntax subtract-fee (syntax-rules () ((_ amount) (subtract amount 1))))"""))
write_file("fees.new", TEMPLATE.format(f"""
  (define ({(name := "deduct" if IS_CONTROL else "subtract")} fee amount) (- amount fee))
  (define-syntax subtract-fee (syntax-rules () ((_ amount) ({name} 1 amount))))"""))
write_file("pricing.sld", """(define-library (pricing) (export price-swap)
  (import (scheme base) (fees)) (begin (define (price-swap) (subtract-fee 100))))""")
result = run_alate("repl", input_text="""
(import (fees) (pricing))
(define (price-bond) (subtract-fee 100))
(let ((form (call-with-input-file "fees.new" read)))
  (call-with-output-file "fees.sld" (lambda (port) (write form port))))
(import (fees))
(list (price-bond) (price-swap))
""")
check_equal("the prices", "(99 99)", result.stdout.strip().splitlines()[-1])
