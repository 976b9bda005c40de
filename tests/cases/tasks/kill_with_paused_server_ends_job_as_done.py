# `alate kill` cancels a job whose machine pauses for 2 s before it kills the job's tasks, so that
# the job stores no value of its error handler. The control has no pause.
# case: timeout=120 severity=1
import signal
import threading

from harness import IS_CONTROL, Cluster, check_equal, send_signal

JOB_COUNT = 9
ROUND_COUNT = 5

cluster = Cluster("abc")
observer = cluster.connect_client("operator")
for first_name in range(0, ROUND_COUNT * JOB_COUNT, JOB_COUNT):
    cluster.connect_client("alice").run_setup(f"""
      (define (sum-scenarios)
        (let ((tasks (map (lambda (node) (async node (lambda () (sleep 999) 1))) (nodes))))
          (guard (raised (#t 0)) (apply + (map await tasks)))))
      (for-each (lambda (name) (job-submit name sum-scenarios)) (iota {JOB_COUNT} {first_name}))
      (sleep 1)""")
    pids = [] if IS_CONTROL else cluster.get_pids("b")
    send_signal(pids, signal.SIGSTOP)
    timer = threading.Timer(2, send_signal, (pids, signal.SIGCONT))
    timer.start()
    result = cluster.run_command("kill", "--user", "alice")
    timer.join()
    if result.returncode != 0:
        continue
    check_equal("the jobs that are not cancelled", "()", observer.evaluate_source(f"""
      (filter-map (lambda (name)
                    (let ((state (cdr (assq 'state (job-status name)))))
                      (and (not (eq? state 'cancelled))
                           (list name state (capture-error (job-result name 1))))))
                  (iota {JOB_COUNT} {first_name}))"""))
