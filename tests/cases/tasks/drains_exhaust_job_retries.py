# A job without effects is "tried 10 times over about 5 minutes" while servers are down, also if
# drains have moved it before, as in rolling restarts. The control omits the drains.
# case: timeout=120 severity=2
import time

from harness import IS_CONTROL, Cluster, check_equal

DRAIN_COUNT = 9

cluster = Cluster("abc")
client = cluster.connect_client()
client.run_setup("""
(job-submit 'report
            (lambda ()
              (let poll () (unless (memq 'prices (datasets)) (sleep 0.5) (poll)))
              'complete))""")


def get_job_node():
    time.sleep(0.5)
    return client.evaluate_source("(cdr (assq 'node (job-status 'report)))")


for _ in range(0 if IS_CONTROL else DRAIN_COUNT):
    node = get_job_node()
    cluster.drain_node(node)
    check_equal("exit status of undrain", 0, cluster.run_command("undrain", node).returncode)

other_machines = "abc".replace(get_job_node()[0], "")
cluster.stop_machines(other_machines)
time.sleep(10)
cluster.start_machines(other_machines)
time.sleep(3)
check_equal("result of the job", "complete", cluster.connect_client().evaluate_source(
    "(begin (dataset-put! 'prices 1) (capture-error (job-result 'report 25)))"))
