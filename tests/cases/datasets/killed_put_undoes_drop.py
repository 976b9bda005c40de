# A stalled put does not undo a drop that began after the process that called
# dataset-put! had been killed.
# case: severity=1
import time

from harness import IS_CONTROL, Cluster, check_equal, pause_processes

cluster = Cluster("a", node_count=3, has_namespaces=True)
client = cluster.connect_client()
client.run_setup("(define value (make-f64vector 1000 2.0)) (run-on-node 'a2 current-node)")
with pause_processes([] if IS_CONTROL else [cluster.get_node_pid("a2")]):
    client.run_setup("""
      (define writer (spawn (lambda () (dataset-put! 'prices value '(a2)) (recv ('stop #t)))))
      (sleep 0.3)
      (monitor writer)
      (kill writer)
      (recv (('down . _) #t))
      (dataset-put! 'prices value '(a0))
      (dataset-drop! 'prices)""")
    check_equal("(datasets) after the drop", "()", client.evaluate_source("(datasets)"))
time.sleep(2)
check_equal("(datasets) 2 s after the drop", "()", client.evaluate_source("(datasets)"))
