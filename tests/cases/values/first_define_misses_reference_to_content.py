# The owner's other references to a cell's first content follow the first definition of a variable,
# and stay `eq?` to its procedures. The control does not share the cell.
# case: severity=3
from harness import IS_CONTROL, check_equal, run_alate

result = run_alate("repl", "--nodes=1", input_text=f"""
(define (share-cell! cell) (await (async (lambda () (box? cell)))) (if #f #f))
(define (get-rate) rate)
(define models (list get-rate))
{"" if IS_CONTROL else "(share-cell! (box models))"}
(define rate 1)
(list (eq? get-rate (car models)) (guard (raised (#t 'raised)) ((car models))))
""")
lines = [line for line in result.stdout.splitlines() if not line.startswith("warning:")]
check_equal("the output", "(#t 1)", "\n".join(lines))
