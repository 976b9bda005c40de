# case: severity=3
"""`service-sum` reads 26 states of 3.2 MB on a node of 256 MiB. It raises a limit error, because it
copies several states at a time. The control's states are small."""

from harness import IS_CONTROL, check_equal, run_alate

result = run_alate("eval", "--nodes=1", "--threads=2", "--max-memory=256M", f"""
  (service-start! 'curves #f
                  (lambda (key state request)
                    (values #t (make-f64vector {100 if IS_CONTROL else 400000} 1.0))))
  (for-each (lambda (key) (service-call 'curves key 'fill)) (iota 26))
  (service-sum 'curves (lambda (key curve) (f64vector-ref curve 0)))""")
check_equal("the sum", "26.0", result.stdout.splitlines()[0])
