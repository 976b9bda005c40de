# If the body of a library raises, its macro uses the previous version's helper, as its exported
# procedure does. The control's body does not raise.
# case: severity=1
from harness import IS_CONTROL, check_equal, run_alate, write_file

TEMPLATE = """(define-library (fees) (export expand-fee get-fee) (import (scheme base))
  (begin (define (compute-fee) {})
         (define (get-fee) (compute-fee))
         (define-syntax expand-fee (syntax-rules () ((_) (compute-fee))))
         {}))"""
write_file("fees.sld", TEMPLATE.format(4, ""))
write_file("fees.new", TEMPLATE.format(5, "" if IS_CONTROL else '(error "missing configuration")'))
result = run_alate("repl", input_text="""
(import (fees))
(define (list-fees) (list (expand-fee) (get-fee)))
(let ((form (call-with-input-file "fees.new" read)))
  (call-with-output-file "fees.sld" (lambda (port) (write form port))))
(import (fees))
(list-fees)
""")
check_equal("the fees", "(5 5)" if IS_CONTROL else "(4 4)", result.stdout.strip().splitlines()[-1])
