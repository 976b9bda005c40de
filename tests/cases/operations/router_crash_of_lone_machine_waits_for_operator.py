# CAT4 (docs/operations.md#restarts): a first machine without --join keeps its quorum if its router
# is replaced while its nodes run. The control kills nothing.
# case: severity=2 timeout=60
import signal
import time

from harness import IS_CONTROL, Cluster, check_equal, send_signal

cluster = Cluster("a", has_namespaces=True)
cluster.connect_client().run_setup("(dataset-put! 'before 1)")
if not IS_CONTROL:
    send_signal([cluster._groups["a"].get_pids()["router"]], signal.SIGKILL)
time.sleep(10)
check_equal("the put", "ok", cluster.connect_client().evaluate_source(
    "(capture-error (dataset-put! 'after 1) 'ok)"))
