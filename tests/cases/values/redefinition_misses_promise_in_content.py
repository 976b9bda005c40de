# An unforced promise in a cell's first content follows the owner's `define`. The control shares no
# cell.
# case: severity=1
from harness import IS_CONTROL, check_equal, run_alate

result = run_alate("repl", "--nodes=1", input_text=f"""
(define (share-cell! cell) (await (async (lambda () (box? cell)))) (if #f #f))
(define rate 1)
(define fee (delay (* 10 rate)))
(define (get-fee) (force fee))
{"" if IS_CONTROL else "(share-cell! (box get-fee))"}
(define rate 2)
(get-fee)
""")
lines = [line for line in result.stdout.splitlines() if not line.startswith("warning:")]
check_equal("the output", "20", "\n".join(lines))
