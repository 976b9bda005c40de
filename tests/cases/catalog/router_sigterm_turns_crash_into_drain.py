# With two machines, a crash does not count as a drain after SIGTERM to the router, so a put in a
# partition raises or survives the loss of the voter. The control kills the router.
# case: timeout=120 severity=1
import signal
import time

from harness import IS_CONTROL, Cluster, check_equal, run_alate, send_signal

cluster = Cluster("ab", node_count=2, has_namespaces=True)
cluster.drain_node("b1")
cluster.kill_node("b0")
time.sleep(2)
send_signal([cluster._groups["b"].get_pids()["router"]],
            signal.SIGKILL if IS_CONTROL else signal.SIGTERM)
time.sleep(5)
client = cluster.connect_client()
with cluster.partition_hosts("b", "ax"):
    time.sleep(6)
    outcome = client.evaluate_source("(capture-error (dataset-put! 'prices 1) 'stored)")
    cluster.kill_machines("a")

if outcome == "stored":
    cluster.stop_machines("b")
    result = run_alate("cluster", "recover", "--dir", cluster._directories["b"])
    check_equal(f"exit status of cluster recover ({result.stdout})", 0, result.returncode)
    cluster.start_machines("b")
    check_equal("the confirmed put", "1", cluster.connect_client().evaluate_source(
        "(begin (sleep 3) (capture-error (dataset-ref 'prices)))"))
