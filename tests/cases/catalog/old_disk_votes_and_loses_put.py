# One of three machines restarts with an old copy of its disk while the only machine
# that can recognize the copy is down. A confirmed name never gets another value; a put or a read
# may raise instead.
# case: severity=1
import shutil
import time

from harness import IS_CONTROL, TEMPORARY_DIRECTORY, Cluster, check_condition

cluster = Cluster("abc", has_namespaces=True)
data_directory = cluster._directories["c"] / "data"
cluster.stop_machines("bc")
shutil.copytree(data_directory, TEMPORARY_DIRECTORY / "snapshot")
cluster.start_machines("c")
cluster.resume_catalog("b")
cluster.connect_client().run_setup("(dataset-put! 'prices (make-f64vector 1000 1.0))")
time.sleep(1)
cluster.kill_machines("ac")
time.sleep(0.5)
if not IS_CONTROL:
    shutil.rmtree(data_directory)
    shutil.move(TEMPORARY_DIRECTORY / "snapshot", data_directory)

cluster.start_machines("bc")
cluster.connect_client().evaluate_source("(dataset-put! 'prices (make-f64vector 1000 2.0))")
cluster.start_machines("a")
time.sleep(2)
output = cluster.connect_client().evaluate_source(
    "(guard (raised ((node-down-error? raised) 'node-down)) (mean (dataset-ref 'prices)))")
check_condition(output in ("1.0", "node-down"), "mean = 1.0 once all three machines run", output)
