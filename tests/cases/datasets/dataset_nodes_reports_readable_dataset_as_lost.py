# dataset-nodes does not report a dataset as lost while a task can read it from a running machine's
# disk. The machine restarts with too little memory to hold every dataset; in the control it has
# the same memory as before.
# case: severity=3
from harness import IS_CONTROL, Cluster, check_equal

cluster = Cluster("a", max_memory="512M", has_namespaces=True)
cluster.connect_client().run_setup("""
  (do ((index 0 (+ index 1))) ((= index 12))
    (dataset-put! index (make-f64vector 2500000 (inexact index))))""")
cluster.stop_machines("a")
cluster._max_memory = "512M" if IS_CONTROL else "256M"
cluster.start_machines("a")
reader = cluster.connect_client()
check_equal("the sum over all datasets", "66.0", reader.evaluate_source(
    "(dataset-sum (lambda (prices) (f64vector-ref prices 0)) (iota 12))"))
check_equal("the errors of dataset-nodes", "()", reader.evaluate_source(
    "(filter captured-error? "
    "(map (lambda (name) (capture-error (dataset-nodes name))) (iota 12)))"))
