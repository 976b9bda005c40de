# After the restore of a backup on a host that is not in the shared --join list, the machines that
# were reset join it with that list, and do not bootstrap an empty cluster. That holds for a list of
# other machines, and for one of only the machine that was copied. The control's list has the host.
# case: timeout=150 severity=1
import shutil

from harness import (IS_CONTROL, PRELUDE, TEMPORARY_DIRECTORY, Cluster, check_equal, run_alate,
                     wait_until)

cluster = Cluster("abc", has_namespaces=True)
cluster.connect_client().run_setup("(dataset-put! 'prices 'production)")
cluster.drain_node("c0")
groups = dict(cluster._groups)
cluster.stop_machines("cab")
backup_path = cluster._directories["c"] / "data"
cluster._directories["d"] = TEMPORARY_DIRECTORY / "d"
shutil.copytree(backup_path, cluster._directories["d"] / "data")
for machine in "abc":
    run_alate("cluster", "reset", "--dir", cluster._directories[machine])
result = run_alate("cluster", "recover", "--dir", cluster._directories["d"])
check_equal(f"exit status of cluster recover ({result.stdout})", 0, result.returncode)
cluster.start_machines("d")
groups.update(cluster._groups)

for machines in ("c", "ab"):
    # start_machines() takes the --join list from the keys.
    cluster._groups = {machine: groups[machine] for machine in machines + "d" * IS_CONTROL}
    cluster.start_machines(machines)
    source = PRELUDE + "(capture-error (list (datasets) (and (memq 'd0 (nodes)) #t)))"
    wait_until(lambda: cluster.run_command("eval", source).stdout == "((prices) #t)\n", 30)
    check_equal(f"datasets of {machines}, and whether d0 is a node", "((prices) #t)",
                cluster.run_command("eval", source).stdout.strip())
