# Every machine has the same `--join`, which is the address of machine a. When a
# starts with an empty directory while b and c run, it joins their cluster or fails to start. It
# does not bootstrap a second cluster, in which a stored name can get another value.
# case: timeout=90 severity=1
import contextlib
import shutil
import subprocess
import time

from harness import IS_CONTROL, Cluster, check_condition, run_alate

cluster = Cluster("abc", has_namespaces=True)
cluster.connect_client().run_setup("(dataset-put! 'prices 'old)")
group = cluster._groups["a"]
cluster.kill_machines("a")
shutil.rmtree(group.directory)
time.sleep(6)

with contextlib.suppress(subprocess.CalledProcessError):
    group.start_nodes(1, cluster._ports["a"], "--name-prefix=a", "--machine=a", "--max-memory=512M",
                      f"--listen-host={cluster._hosts['a'][0]}",
                      f"--join={cluster._get_addresses('ab' if IS_CONTROL else 'a')}")
try:
    time.sleep(3)
    result = run_alate("eval", "--connect", cluster._get_addresses("a"),
                       "(begin (dataset-put! 'prices 'new) (list 'confirmed-by (nodes)))",
                       prefix=cluster._hosts["x"][1])
finally:
    group.close()
check_condition(result.returncode == 1, "an error from the put of a second value", result.stdout)
