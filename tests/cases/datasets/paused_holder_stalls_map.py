# A paused machine delays a map without effects only by milliseconds, also if its tasks
# call dataset-ref. Every dataset has a second holder that is not paused.
# case: severity=3
from harness import IS_CONTROL, Cluster, check_condition, pause_processes

cluster = Cluster(has_namespaces=True)
client = cluster.connect_client()
for machine in "bca":
    client.run_setup(f"""
      (define names (list-tabulate 24 (lambda (index) (list '{machine} index))))
      (for-each (lambda (name) (dataset-put! name (cons name (iota 10000)))) names)
      (sleep 1)""")
    with pause_processes(cluster.get_pids("" if IS_CONTROL else machine)):
        output = client.evaluate_source("""
          (let ((start-time (current-second)))
            (parallel-map (lambda (name) (length (dataset-ref name))) names)
            (- (current-second) start-time))""")
    check_condition(not output.startswith("error") and float(output) < 1,
                    f"under 1 s while machine {machine} is paused", output)
