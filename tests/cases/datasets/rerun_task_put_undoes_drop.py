# A machine is paused during a map whose tasks put datasets. The tasks are rerun elsewhere,
# the map returns, and every dataset is dropped. They stay dropped when the machine resumes.
# case: severity=1
import time

from harness import IS_CONTROL, Cluster, check_equal, pause_processes

SHARD_COUNT = 300

cluster = Cluster("abc", has_namespaces=True)
client = cluster.connect_client()
observer = cluster.connect_client()
paused_pids = [] if IS_CONTROL else cluster.get_pids("c")
client.submit_source(f"""
  (length (parallel-map (lambda (index)
                          (dataset-put! (list 'shard index) (make-f64vector 10000 (inexact index))))
                        (iota {SHARD_COUNT})))""")
observer.run_setup("(do () ((pair? (datasets))))")
with pause_processes(paused_pids):
    check_equal("number of finished tasks", str(SHARD_COUNT), client.read_output())
    client.run_setup("(for-each dataset-drop! (datasets))")
    check_equal("(datasets) after the drops", "()", client.evaluate_source("(datasets)"))
time.sleep(8)
check_equal("number of datasets after machine c has resumed", "0",
            client.evaluate_source("(length (datasets))"))
