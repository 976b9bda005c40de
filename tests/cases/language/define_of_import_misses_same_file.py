# A definition may take the name of an imported variable, which affects the existing closures that
# top-level variables reach. In a file, a procedure above the definition keeps the imported value.
# The control gives the same text to the REPL.
# case: severity=1
from harness import IS_CONTROL, check_equal, run_alate, write_file

PROGRAM = """(import (scheme base) (scheme write) (desk market))
(define (get-rate) rate)
(define rate 10)
(display (list rate (get-rate)))
"""
write_file("desk/market.sld", "(define-library (desk market) (export rate) (import (scheme base))"
                              " (begin (define rate 1)))")
result = (run_alate("repl", input_text=PROGRAM) if IS_CONTROL
          else run_alate("run", write_file("main.scm", PROGRAM)))
check_equal("(rate (get-rate))", "(10 10)", result.stdout.strip())
