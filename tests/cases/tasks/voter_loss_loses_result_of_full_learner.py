# With two machines and a full disk on the learner, a job without effects has a result after the
# loss of the voter and a recovery: the stored one, or that of a rerun.
# The control leaves the learner's space free.
# case: timeout=90 severity=3
import shutil

from harness import IS_CONTROL, Cluster, check_equal, run_alate
from tmpfs_disk import mount_tmpfs

FREE_BYTE_COUNT = 60 << 20
cluster = Cluster("ab", has_namespaces=True)
cluster.stop_machines("b")
mounted_directory = mount_tmpfs(cluster, "b", "size=400m", has_data=True)
cluster.start_machines("b")
with (mounted_directory / "filler").open("ab", 0) as filler:
    while not IS_CONTROL and shutil.disk_usage(mounted_directory).free > FREE_BYTE_COUNT:
        filler.write(bytes(1 << 20))
cluster.connect_client().run_setup("""
  (job-submit 'report (lambda () (iota 9000)))
  (capture-error (job-result 'report 5))
  (sleep 3)""")
cluster.kill_machines("a")
cluster.stop_machines("b")
(mounted_directory / "filler").unlink()
check_equal("exit status of cluster recover", 0, run_alate(
    "cluster", "recover", "--dir", cluster._directories["b"],
    prefix=cluster._hosts["b"][1]).returncode)
cluster.start_machines("b")
cluster.run_command("decommission", "a", "--timeout=8")
check_equal("the length of the result", "9000", cluster.connect_client().evaluate_source(
    "(capture-error (length (job-result 'report 20)))"))
