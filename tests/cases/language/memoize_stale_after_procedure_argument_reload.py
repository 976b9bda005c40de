# A memoized procedure is called again for a procedure argument that has been defined anew with
# another top-level value. In the control, the procedure's own text has changed.
# case: severity=1
from harness import IS_CONTROL, check_equal, run_alate, write_file

TEMPLATE = "(define rate {}) (define (price-bond notional) (* notional {}))"
write_file("first.scm", TEMPLATE.format(5, "rate"))
write_file("second.scm", TEMPLATE.format(6, "6" if IS_CONTROL else "rate"))
result = run_alate("repl", input_text="""
(define run-model (memoize (lambda (model notional) (model notional))))
(load "first.scm")
(run-model price-bond 100)
(load "second.scm")
(list (price-bond 100) (run-model price-bond 100))
""")
check_equal("the direct and the memoized price", "(600 600)", result.stdout.splitlines()[-1])
