# `alate drain` exits with 0 only once the node can be switched off. A daemon on that
# node has started a task with `async` and does not await it. The task runs on another, healthy
# node, so it still writes its result after the drained node has been switched off.
# case: severity=1
from harness import IS_CONTROL, TEMPORARY_DIRECTORY, Cluster, check_equal, wait_until

TASK_COUNT = 6

cluster = Cluster()
client = cluster.connect_client()
client.run_setup(f"""
  (define (write-report index)
    (sleep 8)
    (call-with-output-file (format "{TEMPORARY_DIRECTORY}/report~a" index)
      (lambda (port) (write index port))))
  (define (serve-requests)
    (recv (('call from index)
           (async (lambda () (write-report index)))
           (reply from 'accepted)
           (serve-requests))))
  (define daemon (spawn-daemon 'c0 serve-requests))
  (for-each (lambda (index) (call daemon index)) (iota {TASK_COUNT}))""")
result = cluster.run_command("drain", "c0", "--timeout=20")
print(f"drain exited with {result.returncode}: {result.stdout.strip()}")
if result.returncode == 0 and not IS_CONTROL:
    cluster.stop_machines("c")


def count_reports() -> int:
    return len(list(TEMPORARY_DIRECTORY.glob("report*")))


wait_until(lambda: count_reports() == TASK_COUNT, 20)
check_equal("the daemon is alive", "#t", client.evaluate_source("(pair? (process-info daemon))"))
check_equal("the number of reports", TASK_COUNT, count_reports())
