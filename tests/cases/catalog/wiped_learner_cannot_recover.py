# With two machines, confirmed puts survive the loss of the voter just after the learner has
# restarted from a crash. The control loses the voter after the learner's start has returned.
# case: timeout=90 severity=1
import signal
import threading
import time

from harness import (IS_CONTROL, Cluster, check_condition, check_equal, run_alate, send_signal,
                     wait_until)

READ_SOURCE = "(capture-error (list (dataset-ref 'small) (with-dataset 'large length)))"

cluster = Cluster("ab", has_namespaces=True)
cluster.connect_client().run_setup(
    "(dataset-put! 'small 1) (dataset-put! 'large (iota 5000)) (sleep 3)")
directory = cluster._directories["b"]
voter_pids = cluster.get_pids("a")
cluster.kill_machines("b")
start_thread = threading.Thread(target=cluster.start_machines, args=("b",))
start_thread.start()
while start_thread.is_alive() and (IS_CONTROL or (
        (directory / "data/etcd/member").exists()
        and not (directory / "data/etcd.former").exists())):
    time.sleep(0.002)
send_signal(voter_pids, signal.SIGKILL)
start_thread.join()
del cluster._groups["a"]
cluster.stop_machines("b")

result = run_alate("cluster", "recover", "--dir", directory)
check_condition(result.returncode == 0, "cluster recover succeeds on b", result.stdout)
cluster.start_machines("b")
client = cluster.connect_client()
wait_until(lambda: client.evaluate_source(READ_SOURCE) == "(1 5000)", 15)
check_equal("the datasets", "(1 5000)", client.evaluate_source(READ_SOURCE))
