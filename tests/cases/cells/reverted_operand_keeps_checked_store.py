# An update is atomic if its operand reads the cell only in a statement that prints or raises, also
# if an earlier definition of the callee depended on the cell. The control omits that definition.
# case: severity=2
from harness import ALATE, IS_CONTROL, Client, check_equal

FLAT_FEE = """(define (compute-fee)
  (when (> total 1000) (display "the total is high"))
  (sleep 0.05)
  1)"""
client = Client([ALATE, "repl", "--nodes=2"])
client.run_setup("(define total 0)")
client.run_setup(FLAT_FEE)
client.run_setup("(define (add-fee!) (set! total (+ total (compute-fee))))")
if not IS_CONTROL:
    client.run_setup("(define (compute-fee) (quotient total 100))")
client.run_setup(FLAT_FEE)
check_equal("the total", "20", client.evaluate_source(
    "(capture-error (parallel-map (lambda (index) (add-fee!)) (iota 20)) total)"))
