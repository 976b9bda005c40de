# case: severity=3
"""A migrated task's result that its first node refuses is a limit error, not node-down."""

from harness import Cluster, check_condition

cluster = Cluster("a", max_memory="128M")
cluster._max_memory = "1G"
cluster.start_machines("b")
result = cluster.connect_client().evaluate_source("""
  (capture-error
    (await (async 'a0 (lambda ()
                        (let wait () (unless (memq 'b0 (nodes)) (sleep 0.1) (wait)))
                        (migrate! 'b0)
                        (make-f64vector 25000000 (random-real)))))
    #t)""")
check_condition("--max-memory" in result, "a limit error", result)
