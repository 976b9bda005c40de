# A server refuses a secret that other users can access, and warns if they can write to --dir, also
# if they have that access as members of the file's group.
# case: severity=3
import os

from harness import IS_CONTROL, Cluster, check_equal, run_alate

cluster = Cluster("a", has_namespaces=True)
group = cluster._groups["a"]
cluster.stop_machines("a")
os.chmod(os.environ["ALATE_SECRET_FILE"], 0o666 if IS_CONTROL else 0o660)
result = run_alate("cluster", "start", "--nodes=1", "--dir", group.directory)
check_equal("(status, advice)", (1, True), (result.returncode, "chmod 600" in result.stdout))
os.chmod(os.environ["ALATE_SECRET_FILE"], 0o600)
os.chmod(group.directory, 0o777 if IS_CONTROL else 0o770)
with open(group.directory / "start.log", "w") as log_file:
    standard_error = os.dup(2)
    os.dup2(log_file.fileno(), 2)
    cluster.start_machines("a")
    os.dup2(standard_error, 2)
check_equal("a warning", True, "directory_not_private" in cluster.read_logs())
