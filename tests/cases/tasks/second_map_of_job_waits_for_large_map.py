# case: exclusive severity=3
"""In a job, a map of four short tasks does not wait behind a map of 2,000 tasks that compute. In
the control the large map has 20 tasks."""

from harness import IS_CONTROL, check_condition, run_alate

result = run_alate("eval", "--nodes=1", "--threads=2", f"""
  (define (compute-forever index) (do () (#f) (iota 10000)))
  (define (time-second-map)
    (spawn (lambda () (parallel-map compute-forever (iota {20 if IS_CONTROL else 2000}))))
    (sleep 0.5)
    (let ((job (self)))
      (spawn (lambda () (parallel-map values (iota 4)) (send job 'finished)))
      (recv ('finished 'finished) (after 3 'waiting))))
  (job-result (job-submit 'maps time-second-map))""")
check_condition(result.stdout.strip() == "finished", "finished", result.stdout)
