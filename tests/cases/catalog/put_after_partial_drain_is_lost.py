# With two machines, a put that returns survives the loss of the voter's disk, also if one of the
# learner's two nodes is drained, the other crashes, and the machine is then cut off. The control
# omits the crash.
# case: timeout=90 severity=1
import time

from harness import IS_CONTROL, Cluster, check_equal, run_alate, wait_until

cluster = Cluster("ab", node_count=2, has_namespaces=True)
client = cluster.connect_client()
client.run_setup("(dataset-put! 'first 0)")
cluster.drain_node("b0")
if not IS_CONTROL:
    cluster.kill_node("b1")
time.sleep(3)
with cluster.partition_hosts("b", "axy"):
    confirmed_names = [name for name in ("second", "third", "fourth") if "stored" ==
                       client.evaluate_source(f"(capture-error (dataset-put! '{name} 1) 'stored)")]
    cluster.kill_machines("ab")

cluster.wait_for_exit("b")
check_equal("exit status of cluster recover", 0,
            run_alate("cluster", "recover", "--dir", cluster._directories["b"]).returncode)
cluster.start_machines("b")
client = cluster.connect_client()


def list_lost_names() -> list[str]:
    return [name for name in confirmed_names
            if client.evaluate_source(f"(capture-error (dataset-ref '{name}))") != "1"]


wait_until(lambda: not list_lost_names(), 10)
check_equal("confirmed puts that are lost", [], list_lost_names())
