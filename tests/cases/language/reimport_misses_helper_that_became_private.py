# docs/language.md: after a reimport, existing procedures use the variables that the library's
# unchanged macros name, also a helper that was exported and is now private. The control still
# exports it.
# case: severity=1
from harness import IS_CONTROL, check_equal, run_alate, write_file

TEMPLATE = """(define-library (fees) (export net {}) (import (scheme base))
  (begin (define-syntax net (syntax-rules () ((_ amount) (subtract-fee amount))))
         (define (subtract-fee amount) (- amount {}))))"""
write_file("fees.sld", TEMPLATE.format("subtract-fee", 1))
write_file("fees.new", TEMPLATE.format("subtract-fee" if IS_CONTROL else "", 2))
output = run_alate("repl", input_text="""
(import (fees))
(define (price-bond) (net 100))
(let ((form (call-with-input-file "fees.new" read)))
  (call-with-output-file "fees.sld" (lambda (port) (write form port))))
(import (fees))
(list (price-bond) (net 100))
""").stdout.strip()
check_equal("the prices", "(98 98)", output.splitlines()[-1])
