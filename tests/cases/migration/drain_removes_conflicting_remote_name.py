# case: severity=3
"""A drain must leave a name on its node if another process has that name at the destination."""

from harness import IS_CONTROL, Cluster, check_equal

cluster = Cluster("abc")
client = cluster.connect_client()
client.run_setup(f"""
  (define (start-service node) (spawn-daemon node (lambda () (recv))))
  (define service (start-service '{"a0" if IS_CONTROL else "b0"}))
  (run-on-node 'a0 (lambda () (register! 'prices service)))
  (for-each (lambda (node)
              (let ((other (start-service node)))
                (run-on-node node (lambda () (register! 'prices other)))))
            '(b0 c0))""")
print(cluster.run_command("drain", "a0").stdout)
cluster.run_command("undrain", "a0")
check_equal("whether the name stays on a0", "#t",
            client.evaluate_source("(begin (sleep 1) (eqv? service (whereis 'prices 'a0)))"))
