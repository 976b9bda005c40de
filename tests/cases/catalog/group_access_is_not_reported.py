# A server warns if other users can read the secret or write to --dir, also if they have that
# access as members of the file's group.
# case: severity=3
import os

from harness import IS_CONTROL, Cluster, check_equal

cluster = Cluster("a", has_namespaces=True)
group = cluster._groups["a"]
cluster.stop_machines("a")
os.chmod(os.environ["ALATE_SECRET_FILE"], 0o666 if IS_CONTROL else 0o660)
os.chmod(group.directory, 0o777 if IS_CONTROL else 0o770)
with open(group.directory / "start.log", "w") as log_file:
    standard_error = os.dup(2)
    os.dup2(log_file.fileno(), 2)
    cluster.start_machines("a")
    os.dup2(standard_error, 2)
events = ["secret_file_not_private", "directory_not_private"]
check_equal("warnings", events, [event for event in events if event in cluster.read_logs()])
