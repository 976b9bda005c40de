# With two machines, a put that returns survives the loss of the voter's disk, also if the learner's
# only node crashed 5 s before its machine was cut off. The control omits those 5 s.
# case: timeout=90 severity=1
import time

from harness import IS_CONTROL, Cluster, check_equal, run_alate, wait_until

cluster = Cluster("ab", has_namespaces=True)
client = cluster.connect_client()
client.run_setup("(dataset-put! 'first 0)")
cluster.kill_node("b0")
time.sleep(0 if IS_CONTROL else 5)
with cluster.partition_hosts("b", "axy"):
    time.sleep(20)  # Host b has neither accepted nor refused a connection for this long.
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
