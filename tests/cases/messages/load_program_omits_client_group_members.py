# The lookup of a `--load` program waits for the quorum, and then raises for a sleeping client with
# a member. Machine a is down during the join, and restarts first. In the control, it is running.
# case: timeout=90 severity=1
from harness import IS_CONTROL, Cluster, check_equal, pause_processes, wait_until, write_file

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
    check_equal("the lookup without a quorum", "", result_path.read_text())
    cluster.start_machines("bc")
    wait_until(lambda: result_path.read_text() != "", 20)
    check_equal("the lookup", "node-down", result_path.read_text())
