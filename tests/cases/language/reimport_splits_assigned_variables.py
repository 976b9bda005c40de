# After a new import, old and new code share a library's variable, whichever of them assigns it.
# One that only the old version's own procedure assigned becomes a constant. The control does not
# edit the library.
# case: severity=1
from itertools import product

from harness import IS_CONTROL, check_equal, run_alate, write_file

TEMPLATE = """(define-library (fees) (export add-fee! get-total total table) (import (scheme base))
  (begin (define total 0) (define (get-total) total) (define table (vector 0)) {}
         (define-syntax add-fee! (syntax-rules () ((_ fee) (set! total (+ total fee)))))))"""
write_file("desk.sld", """(define-library (desk) (export book-trade!) (import (scheme base) (fees))
  (begin (define (book-trade!) (add-fee! 5))))""")
write_file("report.sld", """(define-library (report) (export report-total)
  (import (scheme base) (fees)) (begin (define (report-total) total)))""")
SCENARIOS = (
    ("(import (desk))", "(book-trade!) (get-total)"),
    ("(define (set-total! value) (set! total value))", "(set-total! 5) (get-total)"),
    ("(import (prefix (fees) old:))", "(old:add-fee! 5) (get-total)"),
    ("(import (report))", "(add-fee! 5) (report-total)"),
    ("", "(await (async (lambda () (vector-length table)))) (vector-fill! table 5) "
         "(vector-ref table 0)"),
)
totals = []
for (setup, use), name in product(SCENARIOS, ("table", "total")):
    write_file("fees.sld", TEMPLATE.format("" if IS_CONTROL else f"(define (f) (set! {name} #f))"))
    reimports = "".join(f"""
(call-with-output-file "fees.sld"
  (lambda (port) (write '{TEMPLATE.format(f"(define version {version})")} port)))
(import (fees))""" for version in (() if IS_CONTROL else (2, 3)))
    result = run_alate("repl", input_text=f"(import (fees))\n{setup}{reimports}\n{use}\n")
    totals.append(result.stdout.strip().splitlines()[-1])
check_equal("the totals", ["5"] * 2 * len(SCENARIOS), totals)
