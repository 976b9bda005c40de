# A task with a table of 80 KB answers the calls of 8 tasks of 19 MB within their timeout of 5 s.
# All fit in the share, but the small task is throttled for up to 10 s. The control has tasks of
# 1.9 MB.
# case: severity=2
from harness import IS_CONTROL, check_equal, run_alate

result = run_alate("eval", "--nodes=1", "--threads=2", "--max-memory=512M", f"""
  (define (serve-table)
    (let ((table (make-f64vector 10000 1.0)))
      (group-join! 'table)
      (do ((count 0 (+ count 1))) ((= count 8) 0)
        (recv (('call from index) (reply from (f64vector-ref table index)))))))
  (define (simulate index)
    (do () ((pair? (group-members 'table))) (sleep 0.05))
    (sleep 0.3)
    (let ((paths (make-f64vector {240000 if IS_CONTROL else 2400000} 1.0)))
      (sleep 0.3)
      (* (call (car (group-members 'table)) index 5) (f64vector-ref paths index))))
  (parallel-sum (lambda (index) (if (= index 8) (serve-table) (simulate index))) (iota 9))""")
check_equal("the sum", "8.0", result.stdout.splitlines()[0])
