# A paused machine delays a map without effects only by milliseconds, also if the map
# captures a value of 4 MB that the servers do not have yet.
# case: exclusive severity=3
import time

from harness import IS_CONTROL, Cluster, check_condition, pause_processes

cluster = Cluster(has_namespaces=True)
client = cluster.connect_client()
for machine in "abcabc":
    client.run_setup("""
      (parallel-map values (iota 24))
      (define prices (f64vector-tabulate (lambda (_) (random-real)) 500000))""")
    with pause_processes(cluster.get_pids("" if IS_CONTROL else machine)):
        output = client.evaluate_source("""
          (let ((start-time (current-second)))
            (parallel-map (lambda (index) (sleep 0.02) (f64vector-ref prices index)) (iota 24))
            (- (current-second) start-time))""")
    check_condition(not output.startswith("error") and float(output) < 1,
                    f"under 1 s while machine {machine} is paused", output)
    time.sleep(1.5)
