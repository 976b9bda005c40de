# case: exclusive severity=3
"""A machine that pauses while it receives a map's capture of 4 MB delays the map by less than the
failure timeout. The control pauses it before the map."""

import time

from harness import IS_CONTROL, Cluster, check_condition, pause_processes

cluster = Cluster(has_namespaces=True)
client = cluster.connect_client()
cluster.limit_bandwidth("x", 80)
for machine in "abc":
    pids = cluster.get_pids(machine)
    client.run_setup("""
      (parallel-map values (iota 24))
      (define prices (f64vector-tabulate (lambda (_) (random-real)) 500000))""")
    with pause_processes(pids if IS_CONTROL else []):
        client.submit_source("""
          (let ((start-time (current-second)))
            (parallel-map (lambda (index) (f64vector-ref prices index)) (iota 24))
            (- (current-second) start-time))""")
        time.sleep(0.3)
        with pause_processes(pids):
            output = client.read_output()
    check_condition(not output.startswith("error") and float(output) < 2.5,
                    f"under 2.5 s while machine {machine} is paused", output)
    time.sleep(1.5)
