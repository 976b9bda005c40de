# Without a quorum, `alate kill --job` fails and suggests the quoted name of a job that a string
# names, which kills its process. The control passes only the quoted name.
# case: timeout=90 severity=3
import time

from harness import IS_CONTROL, Cluster, check_condition

cluster = Cluster("abc", has_namespaces=True)
client = cluster.connect_client()
client.run_setup('(job-submit "nightly" (lambda () (sleep 100))) (sleep 1)')
node = client.evaluate_source("(cdr (assq 'node (job-status \"nightly\")))")
cluster.kill_machines("abc".replace(node[0], ""))
time.sleep(6)
if not IS_CONTROL:
    result = cluster.run_command("kill", "--job=nightly")
    check_condition(result.returncode == 1 and """--job '"nightly"'""" in result.stdout,
                    "exit status 1 and the quoted name", result.stdout)
output = cluster.run_command("kill", '--job="nightly"').stdout
check_condition("killed 1 process" in output, "killed 1 process", output)
