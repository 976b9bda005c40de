# A message carries the read that its expression makes, also if the REPL compiled the sender before
# the first `set!` of the variable. The control defines the procedures in the other order.
# case: severity=1
from harness import IS_CONTROL, check_condition, run_alate

definitions = ["(define (report-total parent) (send parent total))",
               "(define (add-100!) (set! total (+ total 100)))"]
if IS_CONTROL:
    definitions.reverse()
output = run_alate("repl", "--nodes=2", input_text=f"""
(define total 1)
{definitions[0]}
{definitions[1]}
(let ((parent (self)))
  (spawn (car (nodes)) (lambda () (report-total parent)))
  (let ((old (recv)))
    (spawn (car (nodes)) (lambda () (add-100!) (send parent 'done)))
    (recv)
    (set! total (+ old 1))
    total))
""").stdout.strip()
check_condition("would be lost" in output or output == "102", "102 or a conflict error", output)
