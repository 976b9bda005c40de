# Machines that were reset for a restore join the restored cluster, also if they start before the
# recovered machine, which their --join list lacks. The control starts that machine first.
# case: timeout=120 severity=2
import shutil

from harness import (IS_CONTROL, PRELUDE, TEMPORARY_DIRECTORY, Cluster, check_equal, run_alate,
                     wait_until)

cluster = Cluster("ab", has_namespaces=True)
cluster.connect_client().run_setup("(dataset-put! 'prices 'production)")
groups = dict(cluster._groups)
cluster.stop_machines("ba")
cluster._directories["c"] = TEMPORARY_DIRECTORY / "c"
shutil.copytree(cluster._directories["a"] / "data", cluster._directories["c"] / "data")
for machine in "ab":
    run_alate("cluster", "reset", "--dir", cluster._directories[machine])
result = run_alate("cluster", "recover", "--dir", cluster._directories["c"])
check_equal(f"exit status of cluster recover ({result.stdout})", 0, result.returncode)

if IS_CONTROL:
    cluster.start_machines("c")
cluster._groups = groups  # start_machines() takes the --join list from the keys.
cluster.start_machines("ab")
if not IS_CONTROL:
    cluster._groups = {}
    cluster.start_machines("c")
    cluster._groups = groups
SOURCE = PRELUDE + "(capture-error (datasets))"
wait_until(lambda: cluster.run_command("eval", SOURCE).stdout == "(prices)\n", 15)
check_equal("datasets", "(prices)", cluster.run_command("eval", SOURCE).stdout.strip())
