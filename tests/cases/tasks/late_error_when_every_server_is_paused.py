# While every server is paused, a task on an unknown dataset name raises node-down within 5 s.
# The control calls dataset-ref, which starts no task.
# case: severity=3
from harness import IS_CONTROL, Cluster, check_condition, pause_processes

CLIENT_COUNT = 8
MAX_SECONDS = 5

cluster = Cluster("abc", node_count=2, has_namespaces=True)
clients = [cluster.connect_client() for _ in range(CLIENT_COUNT)]
operation = "(dataset-ref 'unknown)" if IS_CONTROL else "(with-dataset 'unknown values)"
with pause_processes(cluster.get_pids("abc")):
    for client in clients:
        client.submit_source(f"""
          (let ((start-time (current-second)))
            (capture-error {operation})
            (- (current-second) start-time))""")
    durations = [round(float(client.read_output()), 1) for client in clients]
check_condition(max(durations) <= MAX_SECONDS, f"every error within {MAX_SECONDS} s", durations)
