# After a failed import, a name keeps the meaning that a definition gave it, also if it is a macro
# or the library's body has defined it. In the control, no import fails.
# case: severity=1
from harness import IS_CONTROL, check_equal, run_alate, write_file

TEMPLATE = """(define-library (rates) (export rate get-fee) (import (scheme base))
  (begin (define rate {0}) (define-syntax get-fee (syntax-rules () ((_) {0}))) {1}))"""
write_file("rates.sld", TEMPLATE.format(5, ""))
result = run_alate("repl", input_text=f"""
(import (rates))
(define rate 9)
(define-syntax get-fee (syntax-rules () ((_) 9)))
(define (list-terms) (list rate (get-fee)))
(define (write-library form) (call-with-output-file "rates.sld" (lambda (port) (write form port))))
(write-library '{TEMPLATE.format(6, '(error "missing curve")')})
{"" if IS_CONTROL else "(import (rates)) (import (rates))"}
(define terms (list rate (get-fee) (list-terms)))
(write-library '{TEMPLATE.format(7, "")})
(import (rates))
(list terms rate (get-fee) (list-terms))
""")
check_equal("the terms after the failure and after the repair", "((9 9 (9 9)) 7 7 (7 7))",
            result.stdout.splitlines()[-1])
