# MIG10: with two healthy machines, a drain ends although a client keeps putting datasets.
# The control's values are inline, so they have no replica files.
# case: timeout=90 severity=2
from harness import IS_CONTROL, Cluster, check_condition

cluster = Cluster("ab", max_memory="2G")
cluster.connect_client().run_setup(f"""
  (define (put-datasets writer index)
    (dataset-put! (list writer index) (iota {100 if IS_CONTROL else 1000} index))
    (sleep 0.02)
    (put-datasets writer (+ index 1)))
  (for-each (lambda (writer) (spawn (lambda () (put-datasets writer 0)))) (iota 32))
  (sleep 1)""")
result = cluster.run_command("drain", "b0", "--timeout=20")
check_condition(result.returncode == 0, "b0 is drained", result.stdout)
