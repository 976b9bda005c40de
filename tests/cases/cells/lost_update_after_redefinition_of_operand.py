# A store is checked if its operand reads the cell in a procedure that is called by name, also if
# the REPL defines that procedure later or again. The control defines it once, before its caller.
# case: severity=1
from harness import IS_CONTROL, check_condition, run_alate

CALLER = "(define (accrue-interest!) (set! balance (+ balance (compute-interest))))"
CALLEE = "(define (compute-interest) (let ((principal balance)) (sleep 0.05) principal))"
ORDERS = [[CALLEE, CALLER]] if IS_CONTROL else [
    [CALLER, CALLEE], ["(define (compute-interest) 1)", CALLER, CALLEE]]
outputs = [run_alate("repl", "--nodes=2", input_text=f"""
(define balance 1)
{" ".join(definitions)}
(begin (parallel-map (lambda (index) (accrue-interest!)) (iota 10)) balance)
""").stdout.strip() for definitions in ORDERS]
check_condition(all(output == "1024" or "would be lost" in output for output in outputs),
                "1024, or an error about a lost update", outputs)
