# JOB13 (docs/jobs.md): a job waits for "a server that it names" only if that is down. A job names a
# server that has never existed, while an unrelated machine is down. It must fail within seconds,
# with an error that names that server. The control has no machine down.
# case: severity=3 timeout=60
import time

from harness import IS_CONTROL, Cluster, check_condition

cluster = Cluster("abc")
client = cluster.connect_client()
cluster.kill_machines("" if IS_CONTROL else "c")
time.sleep(6)
output = client.evaluate_source("""
  (begin (job-submit 'eod (lambda () (await (async 'misspelled current-node))))
         (capture-error (job-result 'eod 25)))""", timeout=35)
check_condition("misspelled" in output, "an error that names the server", output)
