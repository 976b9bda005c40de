# `alate drain` exits with 0 only once the node can be switched off. After a cluster has
# grown from one machine to three, the job results stay readable when the drained first machine
# stops.
# case: timeout=90 severity=1
from harness import IS_CONTROL, Cluster, check_equal

cluster = Cluster("abc" if IS_CONTROL else "a", has_namespaces=True)
cluster.connect_client().run_setup("""
  (for-each (lambda (index) (job-result (job-submit index (lambda () (make-bytevector 10000000)))))
            (iota 30))""", 60)
if not IS_CONTROL:
    cluster.start_machines("bc")
if cluster.run_command("drain", "a0", "--timeout", 30).returncode == 0:
    cluster.stop_machines("a")
check_equal("readable job results", "30", cluster.connect_client().evaluate_source("""
  (count (lambda (index) (bytevector? (capture-error (job-result index 10)))) (iota 30))"""))
