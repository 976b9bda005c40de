# After a new import, an existing procedure assigns the new version of a variable that an unchanged
# macro names. In the control, a procedure of the library also assigns that variable.
# case: severity=1
from harness import IS_CONTROL, check_equal, run_alate, write_file

TEMPLATE = """(define-library (fees) (export add-fee! get-total) (import (scheme base))
  (begin (define version {}) (define total 0) (define (get-total) total) {}
         (define-syntax add-fee! (syntax-rules () ((_ fee) (set! total (+ total fee)))))))"""
SETTER = "(define (reset-total!) (set! total 0))" if IS_CONTROL else ""
write_file("fees.sld", TEMPLATE.format(1, SETTER))
result = run_alate("repl", input_text=f"""
(import (fees))
(define (book-trade!) (add-fee! 5))
(call-with-output-file "fees.sld" (lambda (port) (write '{TEMPLATE.format(2, SETTER)} port)))
(import (fees))
(book-trade!)
(book-trade!)
(get-total)
""")
check_equal("the total", "10", result.stdout.strip().splitlines()[-1])
