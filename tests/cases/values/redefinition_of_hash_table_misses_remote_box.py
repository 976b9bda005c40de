# A task does not call a procedure in a remote box with a previous hash table of the same size.
# The control's new table has a second entry.
# case: severity=1
from harness import IS_CONTROL, check_equal, run_alate

result = run_alate("repl", "--nodes=1", input_text=f"""
(define model
  (let ((parent (self)))
    (spawn (car (nodes)) (lambda () (send parent (box 0)) (recv)))
    (recv)))
(define rates (alist->hash-table '((usd . 1))))
(define (get-rate) (hash-table-ref rates 'usd))
(set-box! model get-rate)
(define rates (alist->hash-table '((usd . 2) {"(eur . 3)" if IS_CONTROL else ""})))
(guard (raised ((error-object? raised) 2)) (await (async (lambda () ((unbox model))))))
""")
lines = [line for line in result.stdout.splitlines() if not line.startswith("warning:")]
check_equal("the output", "2", "\n".join(lines))
