# The tasks of a map see the write that their caller made before it started the map,
# also if the caller was moved while it computed between the write and the map.
# case: severity=1
from harness import IS_CONTROL, check_equal, run_alate

TRIAL_COUNT = 20

result = run_alate("eval", "--nodes=3", "--threads=2", f"""
  (define parent (self))
  (define (compute-fibonacci index)
    (if (< index 2) index (+ (compute-fibonacci (- index 1)) (compute-fibonacci (- index 2)))))
  (define (run-model)
    (let* ((rate (box 'old))
           (read-rates (lambda () (parallel-map (lambda (_) (unbox rate)) (iota 12)))))
      (read-rates)
      (send parent 'started)
      (set-box! rate 'new)
      (let ((number (compute-fibonacci 35)))
        (send parent (list number (read-rates)))
        (recv))))
  (define (count-stale-reads _)
    (let ((model (spawn 'n0 run-model)))
      (recv ('started (sleep 0.005)))
      {"" if IS_CONTROL else "(migrate! model 'n1)"}
      (recv ((_ rates) (count (lambda (rate) (eq? rate 'old)) rates)))))
  (apply + (map count-stale-reads (iota {TRIAL_COUNT})))""")
check_equal(f"the number of stale reads among {12 * TRIAL_COUNT}", "0", result.stdout.strip())
