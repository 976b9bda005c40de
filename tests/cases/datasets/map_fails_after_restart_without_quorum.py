# Once `cluster start` has returned without a quorum, a map over a dataset that this machine
# holds works.
# case: severity=3
import time

from harness import IS_CONTROL, Cluster, check_equal

cluster = Cluster("abc", has_namespaces=True)
cluster.connect_client().run_setup("(dataset-put! 'prices (make-f64vector 1000 2.0) '(a0 b0))")
time.sleep(2)
cluster.stop_machines("abc")
cluster.start_machines("a")
if IS_CONTROL:
    time.sleep(5)
check_equal("(dataset-map mean '(prices))", "(2.0)", cluster.connect_client().evaluate_source(
    "(capture-error (dataset-map mean '(prices)))"))
