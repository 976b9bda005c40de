# After a restart, a job either starts again or fails. If the only replica of its thunk
# is corrupt, `job-result` raises an error instead of waiting forever.
# case: timeout=120 severity=2
from harness import IS_CONTROL, Cluster, check_condition, check_equal

cluster = Cluster("a", has_namespaces=True)
cluster.connect_client().run_setup("""
  (let ((prices (iota 10000))) (job-submit 'report (lambda () (sleep 5) (length prices))))""")
cluster.stop_machines("a")
replica_paths = list(cluster._directories["a"].glob("data/**/replicas/*"))
check_equal("replica count", 1, len(replica_paths))
if not IS_CONTROL:
    content = bytearray(replica_paths[0].read_bytes())
    content[len(content) // 2] ^= 1
    replica_paths[0].write_bytes(content)
cluster.start_machines("a")
client = cluster.connect_client()
output = client.evaluate_source("""
  (guard (raised ((timeout-error? raised) (job-status 'report)) (#t 'raised))
    (job-result 'report 75))""", 90)
check_condition(output in ("10000", "raised"), "10000 or an error within 75 s", output)
