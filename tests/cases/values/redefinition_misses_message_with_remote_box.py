# After a `define`, a process that receives a box on another node, and calls a task's procedure in
# it, gets the new result or an error. In the control, the box is on the client.
# case: severity=1
from harness import IS_CONTROL, check_condition, run_alate

output = run_alate("repl", "--nodes=2", input_text=f"""
(define (get-rate) 1)
(define model {"(box #f)" if IS_CONTROL else "(await (async (lambda () (box #f))))"})
(await (async (lambda () (set-box! model (lambda () (get-rate))))))
(define (get-rate) 2)
(guard (raised (#t 'raised))
  (list (call (spawn (lambda () (recv (('call from cell) (reply from ((unbox cell))))))) model)))
""").stdout.strip()
check_condition(output.endswith(("(2)", "raised")), "(2) or an error", output)
