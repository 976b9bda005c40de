# docs/operations.md#restarts: a machine that listens beyond loopback restarts by itself with
# --single-machine, and then refuses another. Without that option it waits and names the remedies,
# also if its --join has only its own address, and a machine that joins does not end the wait.
# The control does the same.
# case: severity=1 timeout=120
import subprocess

from harness import Cluster, check_condition, check_equal

PUT_SOURCE = "(capture-error (dataset-put! 'rate 1) 'stored)"
cluster = Cluster("a", has_namespaces=True)
cluster._resume_only_machine = lambda machine: None
cluster.stop_machines("a")
cluster.start_machines("a", options=["--single-machine"])
check_equal("a put on the single machine", "stored",
            cluster.connect_client().evaluate_source(PUT_SOURCE))
try:
    cluster.start_machines("b")
    check_condition(False, "a refused join", "b has joined")
except subprocess.CalledProcessError:
    check_condition("started with --single-machine" in cluster.read_logs(), "the reason",
                    cluster.read_logs())
cluster.stop_machines("ba")

cluster.start_machines("a", options=["--join", cluster._get_addresses("a")])
cluster.start_machines("b")
error = cluster.connect_client().evaluate_source(PUT_SOURCE)
check_condition("--single-machine" in error and "--join" in error, "both remedies", error)
cluster._groups["a"].resume_alone()
check_equal("a put after the resume", "stored",
            cluster.connect_client().evaluate_source(PUT_SOURCE))
