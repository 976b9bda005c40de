# A name that is live is refused. If a machine restarts with another machine's node name while
# it is cut off, the node that had the name first keeps running when the network returns.
# case: severity=1
import contextlib
import subprocess
import time

from harness import IS_CONTROL, Cluster, check_condition

cluster = Cluster("abc", has_namespaces=True)
group = cluster._groups["b"]
cluster.stop_machines("b")
try:
    with (contextlib.nullcontext() if IS_CONTROL else cluster.partition_hosts("b", "ac"),
          contextlib.suppress(subprocess.CalledProcessError)):
        group.start_nodes(1, cluster._ports["b"], "--name-prefix=c", "--machine=b", "--threads=2",
                          f"--listen-host={cluster._hosts['b'][0]}", "--max-memory=512M",
                          f"--join={cluster._get_addresses('a')}")
    time.sleep(15)
finally:
    group.close()
check_condition("c0" in cluster._groups["c"].get_pids(), "c0 runs on machine c",
                (cluster._groups["c"].directory / "c0.log").read_text().splitlines()[-1])
