# If `alate kill --job` exits with 0, that job does not run afterwards, also if the command
# follows a restart of the cluster, when the job is `running` and has no process yet.
# case: severity=2
import time

from harness import IS_CONTROL, Cluster, check_condition

cluster = Cluster("a", has_namespaces=True)
cluster.run_command("eval", "(job-submit 'runaway (lambda () (sleep 600)))")
cluster.stop_machines("a")
cluster.start_machines("a")
time.sleep(7 if IS_CONTROL else 1)
result = cluster.run_command("kill", "--job", "runaway")
print(result.stdout.strip())
time.sleep(7)
status = cluster.connect_client().evaluate_source("(job-status 'runaway)")
check_condition(result.returncode != 0 or "running" not in status,
                "exit status 1, or a job that has ended", status)
