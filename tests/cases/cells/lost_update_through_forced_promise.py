# A task inherits the read that a forced promise has made. The control has no promise.
# case: severity=1
from harness import IS_CONTROL, check_equal, run_alate

result = run_alate("eval", f"""
(define total (box 0))
(define (get-total) (unbox total))
(define (overwrite-total! value) (spawn-monitor (lambda () (set-box! total value))) (recv))
(define (store-in-task! value) (await (async (lambda () (set-box! total value)))))
(define (run-update)
  (let* ((old {"(get-total)" if IS_CONTROL else "(force (delay (get-total)))"}))
    (overwrite-total! 100)
    (guard (raised (#t #f))
      (store-in-task! (+ old 1)))
    (get-total)))
(overwrite-total! 0)
(run-update)""")
check_equal("the total", "100", result.stdout.strip())
