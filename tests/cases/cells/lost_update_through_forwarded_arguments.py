# A helper does not pass a stale argument to a setter together with one that has read the cell
# again. In the control, the stale argument is the first.
# case: severity=1
from harness import IS_CONTROL, check_equal, run_alate

result = run_alate("eval", f"""
(define total (box 0))
(define (get-total) (unbox total))
(define (overwrite-total! value) (spawn-monitor (lambda () (set-box! total value))) (recv))
(define (set-total! value) (set-box! total value))
(define (set-sum! left right) (set-total! (+ left right)))
(define (compute-fee) (if (> (get-total) 50) 1 2))
(define (run-update)
  (let* ((old (get-total)))
    (overwrite-total! 100)
    (guard (raised (#t #f))
      (set-sum! {"old (compute-fee)" if IS_CONTROL else "(compute-fee) old"}))
    (get-total)))
(overwrite-total! 0)
(run-update)""")
check_equal("the total", "100", result.stdout.strip())
