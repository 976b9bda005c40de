# `group-members` raises while "a node with members of the group is unreachable". Machine a is down
# during the join, and restarts alone with a `--load` program. In the control, it is running then.
# case: timeout=90 severity=1
from harness import IS_CONTROL, Cluster, check_equal, pause_processes, write_file

result_path = write_file("result.txt", "")
program_path = write_file("lookup.scm", f"""
  (let ((result (guard (error ((node-down-error? error) 'node-down)) (group-members 'subscribers))))
    (with-output-to-file "{result_path}" (lambda () (write result))))""")
cluster = Cluster("abc")
if not IS_CONTROL:
    cluster.stop_machines("a")
subscriber = cluster.connect_client()
subscriber.run_setup("(group-join! 'subscribers) (sleep 2)")
with pause_processes([subscriber.process.pid]):
    cluster.stop_machines("abc" if IS_CONTROL else "bc")
    cluster.start_machines("a", options=[f"--load={program_path}"])
    with open(result_path) as result_file:
        check_equal("the lookup", "node-down", result_file.read())
