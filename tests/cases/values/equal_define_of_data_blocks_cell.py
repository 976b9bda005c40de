# A shared cell can still be read after an unchanged definition of a list is repeated, as by a
# second `load`. The control does not repeat the definition.
# case: severity=3
from harness import IS_CONTROL, check_equal, run_alate

result = run_alate("repl", "--nodes=1", input_text=f"""
(define (share-cell! cell) (await (async (lambda () (box? cell)))) (if #f #f))
(define curve (list 1 2))
(define (get-short-rate) (car curve))
(define models (list get-short-rate))
(define registry (box models))
(share-cell! registry)
{"" if IS_CONTROL else "(define curve (list 1 2))"}
((car (unbox registry)))
""")
lines = [line for line in result.stdout.splitlines() if not line.startswith("warning:")]
check_equal("the output", "1", "\n".join(lines))
