# A task inherits the read that a getter made before the first send of its cell.
# The control has no getter.
# case: severity=1
from harness import IS_CONTROL, check_equal, run_alate

result = run_alate("eval", f"""
(define total (box 0))
(define (get-total) (unbox total))
(define (overwrite-total! value) (spawn-monitor (lambda () (set-box! total value))) (recv))
(define (store-in-task! value) (await (async (lambda () (set-box! total value)))))
(define (run-update)
  (let* ((old {"(unbox total)" if IS_CONTROL else "(get-total)"}))
    (overwrite-total! 100)
    (guard (raised (#t #f))
      (store-in-task! (+ old 1)))
    (get-total)))
(run-update)""")
check_equal("the total", "100", result.stdout.strip())
