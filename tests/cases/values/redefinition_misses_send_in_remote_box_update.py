# After a `define`, a process that receives a box on another node, and calls a task's procedure in
# it, gets the new result or an error, also if the `send` is in the `box-update!` of a box on
# another node. In the control, the updated box is on the caller's node.
# case: severity=1
from harness import IS_CONTROL, check_condition, run_alate

send_count = "(box 0)" if IS_CONTROL else "(await (async (lambda () (box 0))))"
output = run_alate("repl", "--nodes=2", input_text=f"""
(define (get-rate) 1)
(define model (await (async (lambda () (box #f)))))
(define send-count {send_count})
(await (async (lambda () (list send-count (set-box! model (lambda () (get-rate)))))))
(define reader
  (spawn (lambda () (let ((cell (recv))) (recv (('call from _) (reply from ((unbox cell)))))))))
(define (get-rate) 2)
(guard (raised (#t 'raised))
  (box-update! send-count (lambda (count) (send reader model) (+ count 1)))
  (list (call reader 'get)))
""").stdout.strip()
check_condition(output.endswith(("(2)", "raised")), "(2) or an error", output)
