# LANG3: if a library starts to define the name of a built-in that its unchanged macro uses,
# existing procedures use that definition, also if the import of another library reloads it. In the
# control, the first version defines the name too.
# case: severity=1
from harness import IS_CONTROL, check_equal, run_alate, write_file

LIBRARY = """(define-library (money) (export round-price) (import {})
  (begin (define-syntax round-price (syntax-rules () ((_ price) (round price)))) {}))"""
OWN_IMPORT = "(except (scheme base) round)"

write_file("money.sld", LIBRARY.format(OWN_IMPORT, "(define (round x) (floor x))") if IS_CONTROL
           else LIBRARY.format("(scheme base)", ""))
write_file("next.txt", LIBRARY.format(OWN_IMPORT, "(define (round x) (floor (+ x 0.5)))"))
write_file("desk.sld", """(define-library (desk) (export quote-price) (import (scheme base) (money))
  (begin (define (quote-price price) (round-price price))))""")
result = run_alate("repl", input_text="""
  (import (money) (desk))
  (define (compute-price price) (round-price price))
  (define (list-prices) (list (compute-price 2.5) (quote-price 2.5)))
  (list-prices)
  (let ((library (call-with-input-file "next.txt" read)))
    (call-with-output-file "money.sld" (lambda (port) (write library port))))
  (import (desk))
  (list-prices)""")
check_equal("the prices before and after the import", ["(2.0 2.0)", "(3.0 3.0)"],
            result.stdout.splitlines())
