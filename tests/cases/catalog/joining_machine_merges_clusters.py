# Machines with different cluster ids refuse each other, also after empty machines have
# started with both of them in --join. A client of one cluster sees only that cluster's servers and
# values.
# case: timeout=120 severity=1
import contextlib
import signal
import subprocess
import threading
import time

from harness import IS_CONTROL, Cluster, check_equal, send_signal

cluster = Cluster("a", has_namespaces=True)
cluster.connect_client().run_setup("(dataset-put! 'prices 'value-of-a)")
first_group = cluster._groups.pop("a")
cluster.start_machines("b")
cluster.connect_client().run_setup("(dataset-put! 'prices 'value-of-b)")

join_groups = {**({} if IS_CONTROL else {"a": first_group}), **cluster._groups}
for machine in "cdefgh":
    cluster._groups = dict(join_groups)
    # A delay of 0.3 s makes the handshakes with both addresses overlap, as network latency does.
    pids = cluster.get_pids("".join(join_groups))
    send_signal(pids, signal.SIGSTOP)
    threading.Timer(0.3, send_signal, [pids, signal.SIGCONT]).start()
    with contextlib.suppress(subprocess.CalledProcessError):
        cluster.start_machines(machine)
time.sleep(6)

cluster._groups = {"b": cluster._groups["b"]}
outputs = [cluster.run_command("eval", "(with-dataset 'prices values)").stdout.strip()
           for _ in range(20)]
nodes = cluster.run_command("eval", "(nodes)").stdout
check_equal("(b lists a0, reads of value-of-a by clients of b)", (False, 0),
            ("a0" in nodes, outputs.count("value-of-a")))
