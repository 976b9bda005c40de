# case: severity=3
"""`service-sum` reads 140 states of 500 KB within its memory share: a task copies a part of a
shard, also if the shard has few keys. The control's states are small."""

from harness import IS_CONTROL, check_equal, run_alate

result = run_alate("eval", "--nodes=1", "--threads=2", "--max-memory=256M", f"""
  (service-start! 'curves #f
                  (lambda (key state request)
                    (values #t (make-f64vector {100 if IS_CONTROL else 62500} 1.0))))
  (for-each (lambda (key) (service-call 'curves key 'fill)) (iota 140))
  (service-sum 'curves (lambda (key curve) (f64vector-ref curve 0)))""")
check_equal("the sum", "140.0", result.stdout.splitlines()[0])
