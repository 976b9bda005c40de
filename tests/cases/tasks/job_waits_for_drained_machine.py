# With two machines, a job ends while the other is drained and stopped, also if its log has over
# 2 KiB. The control prints less.
# case: timeout=90 severity=2
from harness import IS_CONTROL, Cluster, check_equal

cluster = Cluster("ab", has_namespaces=True)
cluster.drain_node("b0")
cluster.stop_machines("b")
client = cluster.connect_client()
client.run_setup(f"""
  (job-submit 'report
              (lambda () (display (make-string {1000 if IS_CONTROL else 3000} #\\x)) 42))""")
check_equal("(result failure)", "(42 #f)", client.evaluate_source("""
  (let ((result (capture-error (job-result 'report 25))))
    (list result (cdr (assq 'failure (job-status 'report)))))""", 40))
