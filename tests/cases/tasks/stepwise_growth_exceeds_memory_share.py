# A map of 600 tasks, each of which needs 4 MB for about 10 ms, stays within a memory share
# of 256 MB, also if each task first allocates 400 KB and sleeps.
# case: severity=2
from harness import IS_CONTROL, check_equal, run_alate

result = run_alate("eval", "--nodes=1", "--threads=2", "--max-memory=512M", f"""
  (define (simulate index)
    (let ((inputs (make-vector 50000 1)))
      {"" if IS_CONTROL else "(sleep 0.05)"}
      (let ((paths (make-vector 500000 1)))
        (do ((step 0 (+ step 1)) (sum 0.0 (+ sum (sqrt (+ sum step)))))
            ((= step 1000000) (vector-set! paths 1000 sum)))
        (* (vector-ref inputs index) (vector-ref paths index)))))
  (parallel-sum simulate (iota 600))""")
check_equal("the sum", "600", result.stdout.splitlines()[0])
