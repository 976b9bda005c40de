# A map of 600 tasks of 3.2 MB stays within a memory share of 256 MB, also if each task sleeps
# after every doubling of its size.
# case: severity=2
from harness import IS_CONTROL, check_equal, run_alate

result = run_alate("eval", "--nodes=1", "--threads=2", "--max-memory=512M", f"""
  (define (allocate-vector size)
    (let ((result (make-vector size 1))) {"" if IS_CONTROL else "(sleep 0.1)"} result))
  (define (simulate index)
    (apply * (map (lambda (elements) (vector-ref elements index))
                  (map allocate-vector '(50000 50000 100000 200000)))))
  (parallel-sum simulate (iota 600))""")
check_equal("the sum", "600", result.stdout.splitlines()[0])
