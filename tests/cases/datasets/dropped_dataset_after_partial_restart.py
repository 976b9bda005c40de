# Without a quorum, a restarted server does not serve a dropped dataset if it reaches a
# machine that saw the drop.
# case: severity=1
import time

from harness import IS_CONTROL, Cluster, check_equal

cluster = Cluster("abcde", has_namespaces=True)
cluster.connect_client().run_setup("(dataset-put! 'rate 0.031)")
time.sleep(2)
if not IS_CONTROL:
    cluster.stop_machines("a")
cluster.connect_client().run_setup("(dataset-drop! 'rate)")
time.sleep(2)
cluster.kill_machines("abcde" if IS_CONTROL else "bcde")
time.sleep(0.5)
cluster.start_machines("ba")
time.sleep(5)
check_equal("(dataset-ref 'rate)", "raised", cluster.connect_client().evaluate_source(
    "(guard (raised (#t 'raised)) (dataset-ref 'rate))"))
