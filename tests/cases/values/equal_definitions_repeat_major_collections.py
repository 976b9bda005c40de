# Only the first repetition of 50 unchanged definitions takes a major collection for each. The
# control does not share the cell.
# case: severity=3
from harness import IS_CONTROL, check_equal, run_alate

result = run_alate("repl", "--nodes=1", input_text=f"""
(define (share-cell! cell) (await (async (lambda () (box? cell)))) (if #f #f))
(define rows (map (lambda (index) (list index index)) (iota 500000)))
(define names (map (lambda (index) (string->symbol (format #f "get-~a" index))) (iota 50)))
(define (define-all!) (for-each (lambda (name) (eval `(define (,name) 1))) names))
(define-all!)
(define models (eval `(list (lambda () (+ ,@(map list names))))))
{"" if IS_CONTROL else "(share-cell! (box models))"}
(define-all!)
(define (measure-min-seconds thunk)
  (apply min (map (lambda (index)
                    (let ((start-time (current-second))) (thunk) (- (current-second) start-time)))
                  (iota 5))))
(< (measure-min-seconds define-all!) (* 10 (measure-min-seconds collect-garbage)))
""")
lines = [line for line in result.stdout.splitlines() if not line.startswith("warning:")]
check_equal("the output", "#t", "\n".join(lines))
