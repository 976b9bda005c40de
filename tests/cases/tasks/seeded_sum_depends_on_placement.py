# After seeding, tasks draw the same numbers wherever they run, so a seeded
# parallel-sum has one result. That also holds if its tasks await a task that they have captured.
# case: severity=1
from harness import IS_CONTROL, check_equal, run_alate

result = run_alate("eval", "--nodes=3", "--threads=2", f"""
  (define (simulate-loss)
    (random-source-pseudo-randomize! default-random-source 1 2)
    (let ((calibration (async (lambda () 1))))
      (parallel-sum (lambda (desk)
                      (let ((scale {"1" if IS_CONTROL else "(await calibration)"}))
                        (parallel-sum (lambda (path) (* scale (random-integer 1000))) (iota 3))))
                    (iota 8))))
  (delete-duplicates (list-tabulate 30 (lambda (_) (await (async simulate-loss)))))""")
check_equal(f"the count of distinct sums {result.stdout.strip()}", 1, len(result.stdout.split()))
