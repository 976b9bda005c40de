# A setter does not store a stale rest argument. The control has a required parameter.
# case: severity=1
from harness import IS_CONTROL, check_equal, run_alate

result = run_alate("eval", f"""
(define total (box 0))
(define (get-total) (unbox total))
(define (overwrite-total! value) (spawn-monitor (lambda () (set-box! total value))) (recv))
(define (set-total! value) (set-box! total value))
(define (set-sum! . terms) (set-box! total (apply + terms)))
(define (run-update)
  (let* ((old (get-total)))
    (overwrite-total! 100)
    (number->string (get-total))
    (guard (raised (#t #f))
      ({"set-total!" if IS_CONTROL else "set-sum!"} (+ old 1)))
    (get-total)))
(overwrite-total! 0)
(run-update)""")
check_equal("the total", "100", result.stdout.strip())
