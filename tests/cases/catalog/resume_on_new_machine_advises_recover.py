# `cluster resume` on a new machine resumes the catalog, or names a machine on which it can.
# Two of three voters are running, so it must not advise `cluster recover`.
# The control runs it on a voter.
# case: timeout=90 severity=3
from harness import IS_CONTROL, Cluster, check_condition, run_alate

cluster = Cluster("abc")
cluster.kill_machines("abc")
cluster.start_machines("abd")
directory = cluster._directories["a" if IS_CONTROL else "d"]
result = run_alate("cluster", "resume", "c", "--dir", directory)
check_condition(result.returncode == 0 or "cluster recover" not in result.stdout,
                "a resumed catalog, or an error without the advice to recover", result.stdout)
