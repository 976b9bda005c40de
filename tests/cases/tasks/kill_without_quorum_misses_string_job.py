# Without a quorum, `alate kill --job` kills the process of a job that a string names, also if the
# quotes are omitted. The control passes the quotes.
# case: timeout=90 severity=3
import time

from harness import IS_CONTROL, Cluster, check_condition

cluster = Cluster("abc", has_namespaces=True)
client = cluster.connect_client()
client.run_setup('(job-submit "nightly" (lambda () (sleep 100))) (sleep 1)')
node = client.evaluate_source("(cdr (assq 'node (job-status \"nightly\")))")
cluster.kill_machines("abc".replace(node[0], ""))
time.sleep(6)
output = cluster.run_command("kill", '--job="nightly"' if IS_CONTROL else "--job=nightly").stdout
check_condition("killed 1 process" in output, "killed 1 process", output)
