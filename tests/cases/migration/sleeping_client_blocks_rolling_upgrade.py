# A rolling restart drains every machine while jobs run maps and an unrelated client sleeps. In
# the control that client is awake.
# case: timeout=150 severity=2
import time

from harness import IS_CONTROL, Cluster, check_equal, pause_processes

cluster = Cluster("abc")
sleeper = cluster.connect_client("bob")
sleeper.run_setup("(for-each (lambda (node) (spawn node (lambda () (recv)))) (nodes))")
with pause_processes([] if IS_CONTROL else [sleeper.process.pid]):
    time.sleep(6)
    cluster.connect_client().run_setup("""
      (define (run-report) (parallel-map (lambda (index) (sleep 0.7)) (iota 4)))
      (spawn (lambda ()
               (do ((name 0 (+ name 1))) (#f)
                 (capture-error (job-submit name run-report))
                 (sleep 0.1))))
      (sleep 2)""")
    for machine in "abcabc":
        result = cluster.run_command("drain", f"{machine}0", "--timeout=20")
        check_equal(f"the output of the drain of {machine}0", f"{machine}0 is drained",
                    result.stdout.strip())
        cluster.stop_machines(machine)
        cluster.start_machines(machine)
        time.sleep(1)
