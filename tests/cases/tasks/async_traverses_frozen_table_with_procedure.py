# A process starts 40 tasks. Each captures a received vector, a counter and a frozen model of
# 500,000 rows and one procedure. The control's model has no procedure.
# case: severity=3
from harness import IS_CONTROL, check_condition, run_alate


def measure_tasks(row_count: int) -> float:
    result = run_alate("eval", "--nodes=1", "--threads=2", f"""
      (define (make-scaler factor) (lambda (value) (* value factor)))
      (define model (freeze (cons {"#f" if IS_CONTROL else "(make-scaler 2)"}
                                  (map list (iota {row_count})))))
      (define counter (box 0))
      (define parent (self))
      (define (run-worker)
        (let ((prices (recv)))
          (define (run-task index)
            (await (async (lambda ()
                            (box-add! counter 1)
                            (+ (caadr model) (f64vector-ref prices index))))))
          (run-task 0)
          (let ((start (current-second)))
            (for-each run-task (iota 40))
            (send parent (- (current-second) start)))))
      (send (spawn-link run-worker) (make-f64vector 200000 1.))
      (recv)""")
    return float(result.stdout.split()[-1])


baseline_seconds = measure_tasks(5000)
seconds = measure_tasks(500000)
check_condition(seconds < 0.5 + 3 * baseline_seconds, f"about {baseline_seconds:.2f} s",
                f"{seconds:.2f} s")
