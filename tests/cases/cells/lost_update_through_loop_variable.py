# A task inherits the read behind a loop variable that it captures. The control captures `old`.
# case: severity=1
from harness import IS_CONTROL, check_equal, run_alate

result = run_alate("eval", f"""
(define total (box 0))
(define (overwrite-total! value) (spawn-monitor (lambda () (set-box! total value))) (recv))
(define (store-in-task! value) (await (async (lambda () (set-box! total value)))))
(define (run-update)
  (let ((old (unbox total)))
    (overwrite-total! 100)
    (let loop ((count 3) (value old))
      (if (= count 0)
          (store-in-task! (+ {"old" if IS_CONTROL else "value"} 1))
          (loop (- count 1) value)))))
(guard (raised (#t #f)) (run-update))
(unbox total)""")
check_equal("the total", "100", result.stdout.strip())
