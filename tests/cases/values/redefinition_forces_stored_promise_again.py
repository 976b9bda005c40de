# A promise that has been forced keeps its value, also if it is in a shared cell and its expression
# uses a name that is defined again. The control does not share the cell.
# case: severity=1
from harness import IS_CONTROL, check_condition, run_alate

output = run_alate("repl", "--nodes=2", input_text=f"""
(define (get-rate) 1)
(define snapshots (box '()))
(define count ({"map" if IS_CONTROL else "parallel-map"} (lambda (_) (unbox snapshots)) '(0)))
(set-box! snapshots (list (delay (get-rate))))
(define before (force (car (unbox snapshots))))
(define (get-rate) 2)
(list before (force (car (unbox snapshots))))
""").stdout.strip()
check_condition(output.endswith("(1 1)"),
                "(1 1)", output)
