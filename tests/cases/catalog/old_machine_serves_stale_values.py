# After `cluster recover`, a machine that returns with the old cluster id is
# refused. A client whose --connect also lists that machine gets the recovered cluster's value or an
# error.
# case: timeout=90 severity=1
import contextlib
import subprocess
import time

from harness import IS_CONTROL, Cluster, check_condition, check_equal, run_alate

cluster = Cluster("abc", has_namespaces=True)
cluster.stop_machines("a")
cluster.connect_client().run_setup("(dataset-put! 'prices 'old) (sleep 2)")
old_group = cluster._groups["b"]
cluster.kill_machines("bc")
check_equal("exit status of cluster recover", 0,
            run_alate("cluster", "recover", "--dir", cluster._directories["a"]).returncode)
cluster.start_machines("a")
cluster.connect_client().run_setup("(dataset-put! 'prices 'new)")

addresses = cluster._get_addresses("ab")
try:
    with contextlib.suppress(subprocess.CalledProcessError):
        if not IS_CONTROL:
            old_group.start_nodes(1, cluster._ports["b"], "--name-prefix=b", "--machine=b",
                                  f"--listen-host={cluster._hosts['b'][0]}", "--threads=2",
                                  "--max-memory=512M", f"--join={addresses}")
    time.sleep(5)
    outputs = [run_alate("eval", "--connect", addresses, "(with-dataset 'prices values)",
                         prefix=cluster._hosts["x"][1]).stdout.strip() for _ in range(20)]
finally:
    old_group.close()
check_condition("old" not in outputs, "new or an error for each client", outputs)
