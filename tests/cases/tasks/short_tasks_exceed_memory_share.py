# A map of 1,000 tasks, each of which needs 4 MB for about 10 ms, stays within a memory share
# of 256 MB, also if each task first updates a progress counter.
# case: severity=2
from harness import IS_CONTROL, check_equal, run_alate

result = run_alate("eval", "--nodes=2", "--threads=2", "--max-memory=512M", f"""
  (define start-count (box 0))
  (define (simulate index)
    {"" if IS_CONTROL else "(box-add! start-count 1)"}
    (let ((paths (make-vector 500000 1)))
      (do ((step 0 (+ step 1)) (sum 0.0 (+ sum (sqrt (+ sum step)))))
          ((= step 1000000) (vector-set! paths 1000 sum)))
      (vector-ref paths index)))
  (parallel-sum simulate (iota 1000))""")
check_equal("the sum", "1000", result.stdout.splitlines()[0])
