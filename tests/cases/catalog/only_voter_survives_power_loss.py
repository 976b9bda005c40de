# With two machines, jobs, drops and puts work while the learner is stopped, and survive a power
# loss on the voter. The control only kills it.
# case: timeout=120 severity=1
from fault_disk import FaultDisk
from harness import IS_CONTROL, Cluster, check_equal, wait_until

cluster = Cluster("")
disk = FaultDisk(cluster, "a")
cluster.start_machines("ab")
cluster.connect_client().run_setup("(dataset-put! 'dropped 1)")
cluster.drain_node("b0")
cluster.stop_machines("b")
cluster.connect_client().run_setup("""
  (dataset-put! 'rate 2)
  (job-result (job-submit 'ended (lambda () (iota 3000))))
  (job-submit 'running (lambda () (sleep 1000)))
  (dataset-drop! 'dropped)""")
cluster.kill_machines("a") if IS_CONTROL else disk.cut_power()
cluster.start_machines("ab")

client = cluster.connect_client()
SOURCE = "(capture-error (list (datasets) (jobs) (length (job-result 'ended))))"
EXPECTED = "((rate) (ended running) 3000)"
wait_until(lambda: client.evaluate_source(SOURCE) == EXPECTED, 30)
check_equal("datasets, jobs and result", EXPECTED, client.evaluate_source(SOURCE))
