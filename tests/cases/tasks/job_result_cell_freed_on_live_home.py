# A cell in a job's result works for as long as its home is up, also after the other
# nodes have been restarted one at a time.
# case: severity=1
import time

from harness import IS_CONTROL, Cluster, check_equal

cluster = Cluster("a", node_count=4, has_namespaces=True)
client = cluster.connect_client()
client.run_setup("""
  (for-each (lambda (name) (job-submit name (lambda () (await (async 'a0 (lambda () (box 42)))))))
            (iota 12))
  (sleep 2)""")
for node in ("a1", "a2", "a3"):
    if not IS_CONTROL:
        cluster.restart_node(node)
    time.sleep(3)
time.sleep(12)
check_equal("the contents of the cells", "(42)", client.evaluate_source("""
  (delete-duplicates (map (lambda (name) (capture-error (unbox (job-result name)))) (iota 12)))"""))
