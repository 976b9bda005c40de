# JOB5, OPS3 (docs/jobs.md#when-a-node-stops): after SIGTERM a job either runs again, or the drain
# waits until it has ended. All nodes then exit. Three machines get SIGTERM together, while clients
# submit short jobs whose last map has effects. In the control, the clients stop submitting before
# the signal.
# case: severity=2 timeout=150
import signal
import time
from pathlib import Path

from harness import (IS_CONTROL, TEMPORARY_DIRECTORY, Cluster, check_condition, check_equal,
                     send_signal, wait_until)

EXIT_TIMEOUT = 25
TRIAL_SECONDS = 30 if IS_CONTROL else 90
cluster = Cluster("abc")
deadline = time.monotonic() + TRIAL_SECONDS
round_index = 0
while time.monotonic() < deadline:
    round_index += 1
    client = cluster.connect_client()
    client.run_setup(f"""
      (define (write-report index)
        (call-with-output-file "{TEMPORARY_DIRECTORY}/report" (lambda (port) (write index port)))
        (sleep 0.15))
      (define (run-batch seconds)
        (parallel-map (lambda (index) (sleep seconds)) (iota 3))
        (parallel-map write-report (iota 6)))
      (define (submit-jobs seconds)
        (do ((index 0 (+ index 1))) (#f)
          (let ((name (list {round_index} seconds index)))
            (capture-error (job-submit name (lambda () (run-batch seconds))) (job-result name))
            (sleep 0.01))))
      (define submitters
        (map (lambda (seconds) (spawn (lambda () (submit-jobs seconds)))) '(0.1 0.23 0.37)))""")
    time.sleep(1)
    if IS_CONTROL:
        client.run_setup("(for-each kill submitters) (sleep 1)")
    pids = [cluster.get_node_pid(f"{machine}0") for machine in "abc"]
    send_signal(pids, signal.SIGTERM)

    def count_running_nodes() -> int:
        return sum(Path(f"/proc/{pid}/fd/0").exists() for pid in pids)

    wait_until(lambda: count_running_nodes() < 3, 10)
    client.process.kill()
    check_condition(wait_until(lambda: count_running_nodes() == 0, EXIT_TIMEOUT),
                    f"the exit of all nodes in round {round_index}",
                    f"{count_running_nodes()} still run, {EXIT_TIMEOUT} s after the last job")
    cluster.stop_machines("abc")
    cluster.start_machines("abc")
    check_equal(f"the errors of jobs in round {round_index}", "()",
                cluster.connect_client().evaluate_source("""
      (filter captured-error? (map (lambda (name) (capture-error (job-result name))) (jobs)))"""))
