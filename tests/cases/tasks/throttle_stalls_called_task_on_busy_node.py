# A task with an 800 KB table answers calls at once, although two larger tasks of its map keep both
# workers busy. The control has tasks of 1.9 MB instead of 19 MB.
# case: severity=2
from harness import IS_CONTROL, check_equal, run_alate

result = run_alate("eval", "--nodes=1", "--threads=2", "--max-memory=512M", f"""
  (define reply-count (box 0))
  (define (serve-table)
    (let ((table (make-f64vector 100000 1.0)))
      (group-join! 'table)
      (do ((count 0 (+ count 1))) ((= count 6) 0)
        (recv (('call from index) (reply from (f64vector-ref table index)))))))
  (define (simulate index)
    (do () ((pair? (group-members 'table))) (sleep 0.05))
    (sleep 0.3)
    (let ((paths (make-f64vector {240000 if IS_CONTROL else 2400000} 1.0)))
      (cond ((< index 2) (do () ((= (unbox reply-count) 6))))
            (else (sleep 0.5)
                  (call (car (group-members 'table)) index 5)
                  (box-add! reply-count 1)))
      (f64vector-ref paths index)))
  (parallel-sum (lambda (index) (if (= index 8) (serve-table) (simulate index))) (iota 9))""")
check_equal("the sum", "8.0", result.stdout.splitlines()[0])
