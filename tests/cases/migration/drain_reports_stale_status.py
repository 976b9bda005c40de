# `alate drain` with several nodes exits with 0 only if each can then be switched off.
# While it waits for b1, a task with an effect begins on b0, which had been empty.
# case: severity=2
import time

from harness import IS_CONTROL, TEMPORARY_DIRECTORY, Cluster, check_equal

cluster = Cluster("ab", node_count=2, has_namespaces=True)
client = cluster.connect_client()
client.run_setup(f"""
(define (write-report node seconds)
  (await (async node (lambda ()
                       (close-port (open-output-file "{TEMPORARY_DIRECTORY}/report"))
                       (sleep seconds)
                       42))))
(spawn (current-node) (lambda () (write-report 'b1 5)))
(sleep 0.5)""")
delay_seconds = 0 if IS_CONTROL else 2
client.submit_source(f"(begin (sleep {delay_seconds}) (capture-error (write-report 'b0 7)))")
time.sleep(0.3)
result = cluster.run_command("drain", "b0", "b1")
print(result.stdout.strip())
if result.returncode == 0:
    cluster.stop_machines("b")
check_equal("result of the task on b0", "42", client.read_output())
