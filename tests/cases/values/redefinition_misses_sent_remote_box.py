# After a `define`, a map that calls the procedure in a box on another node gives the new result or
# an error. In the control, the box is on the client.
# case: severity=1
from harness import IS_CONTROL, check_condition, run_alate

output = run_alate("repl", "--nodes=2", input_text=f"""
(define (get-rate) 1)
(define model {"(box #f)" if IS_CONTROL else "(await (async (car (nodes)) (lambda () (box #f))))"})
(set-box! model (lambda (amount) (* amount (get-rate))))
(define (get-rate) 2)
(parallel-map (lambda (amount) ((unbox model) amount)) '(100))
""").stdout.strip()
check_condition(output.endswith("(200)") or "error" in output, "(200) or an error", output)
