# With two machines, a put that returns while the learner is cut off survives the loss of the
# voter's disk. The put may raise instead.
# case: severity=1
import time

from harness import IS_CONTROL, Cluster, check_equal, run_alate

cluster = Cluster("ab", has_namespaces=True)
client = cluster.connect_client()
with cluster.partition_hosts("" if IS_CONTROL else "b", "ax"):
    outcome = client.evaluate_source("(capture-error (dataset-put! 'rate 1) (sleep 1) 'confirmed)")
    cluster.kill_machines("ab")
    time.sleep(0.5)
if outcome == "confirmed":
    check_equal("exit status of cluster recover", 0,
                run_alate("cluster", "recover", "--dir", cluster._directories["b"]).returncode)
    cluster.start_machines("b")
    check_equal("datasets", "(rate)", cluster.connect_client().evaluate_source("(datasets)"))
