# After a `define` of mutable data, a task's procedure in a remote box gives the new result or
# an error, also once the new data has been sent. In the control, the box is on the client.
# case: severity=1
from harness import IS_CONTROL, check_condition, run_alate

output = run_alate("repl", "--nodes=2", input_text=f"""
(define curve (vector 1))
(define model {"(box #f)" if IS_CONTROL else "(await (async (car (nodes)) (lambda () (box #f))))"})
(await (async (car (nodes)) (lambda () (set-box! model (lambda () (vector-ref curve 0))))))
(define curve (vector 2))
(await (async (car (nodes)) (lambda () (vector-ref curve 0))))
(guard (raised (#t 'raised)) (list ((unbox model))))
""").stdout.strip()
check_condition(output.endswith(("(2)", "raised")), "(2) or an error", output)
