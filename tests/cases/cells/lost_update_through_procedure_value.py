# A setter that is passed as a value does not store a stale argument. The control calls it by name.
# case: severity=1
from harness import IS_CONTROL, check_equal, run_alate

result = run_alate("eval", f"""
(define total (box 0))
(define (get-total) (unbox total))
(define (overwrite-total! value) (spawn-monitor (lambda () (set-box! total value))) (recv))
(define (set-total! value) (set-box! total value))
(define (apply-setter! setter value) ({"set-total!" if IS_CONTROL else "setter"} value))
(define (run-update)
  (let* ((old (get-total)))
    (overwrite-total! 100)
    (number->string (get-total))
    (guard (raised (#t #f))
      (apply-setter! set-total! (+ old 1)))
    (get-total)))
(overwrite-total! 0)
(run-update)""")
check_equal("the total", "100", result.stdout.strip())
