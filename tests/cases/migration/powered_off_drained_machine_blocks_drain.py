# After a machine has been drained and powered off, the others can be drained while jobs run maps.
# The control stops it with `cluster stop`.
# case: timeout=150 severity=2
import time

from harness import IS_CONTROL, Cluster, check_equal

cluster = Cluster("abc", has_namespaces=True)
cluster.connect_client().run_setup("""
  (define (run-report) (parallel-map (lambda (index) (sleep 0.7)) (iota 4)))
  (spawn (lambda ()
           (do ((name 0 (+ name 1))) (#f)
             (capture-error (job-submit name run-report))
             (sleep 0.1))))
  (sleep 2)""")
for machine in "abc":
    result = cluster.run_command("drain", f"{machine}0", "--timeout=20")
    check_equal(f"the output of the drain of {machine}0", f"{machine}0 is drained",
                result.stdout.strip())
    if IS_CONTROL:
        cluster.stop_machines(machine)
    with cluster.partition_hosts(machine, "abcx".replace(machine, "")):
        if not IS_CONTROL:
            cluster.kill_machines(machine)
        time.sleep(6)
    cluster.start_machines(machine)
    time.sleep(1)
