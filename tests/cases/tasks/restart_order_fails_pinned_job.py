# Jobs without effects that name a node, in a pinned task or a holder list, survive a restart of
# every machine in which that node's machine starts last. The control starts it first.
# case: timeout=120 severity=1
import time

from harness import IS_CONTROL, Cluster, check_equal

cluster = Cluster("abc", has_namespaces=True)
cluster.connect_client().run_setup("""
  (job-submit 'pinned (lambda () (await (async 'c0 (lambda () (sleep 6) 1)))))
  (job-submit 'holder-list (lambda () (dataset-put! 'prices (iota 5000) '(c0)) (sleep 6) 2))
  (sleep 1)""")
cluster.kill_machines("abc")
cluster.start_machines("cb" if IS_CONTROL else "ab")
time.sleep(10)
cluster.start_machines("a" if IS_CONTROL else "c")
check_equal("job results", "(1 2)", cluster.connect_client().evaluate_source(
    "(map (lambda (name) (capture-error (job-result name 30))) '(pinned holder-list))", 70))
