# A promise in a shared cell's content runs once in a process, also if a variable that it uses is
# defined again after it was forced. The control shares no cell.
# case: severity=1
from harness import IS_CONTROL, check_equal, run_alate

result = run_alate("repl", "--nodes=1", input_text=f"""
(define (share-cell! cell) (await (async (lambda () (box? cell)))) (if #f #f))
(define rate 1)
(define fee (delay (list rate)))
{"" if IS_CONTROL else "(share-cell! (box fee))"}
(define first-result (force fee))
(define rate 2)
(eq? first-result (force fee))
""")
check_equal("the output", "#t", result.stdout.strip())
