# If `await` raises node-down with the outcome `not-applied`, neither the task nor its child
# on another node has stored a dataset. With the outcome `unknown` they may have.
# case: timeout=90 severity=1
import time

from harness import IS_CONTROL, Cluster, check_condition

cluster = Cluster("ab", has_namespaces=True)
client = cluster.connect_client()
client.run_setup(f"""
  (define task
    (async (lambda ()
             (spawn (if (eq? (current-node) 'a0) 'b0 'a0)
                    (lambda () (sleep {0 if IS_CONTROL else 2}) (dataset-put! 'rate 0.031)))
             (sleep 4)
             'returned)))
  (sleep 0.5)""")
client.submit_source("""
  (guard (raised ((node-down-error? raised) (error-outcome raised))) (await task))""")
with cluster.partition_hosts("x", "ab"):
    time.sleep(20)
outcome = client.read_output()
names = cluster.connect_client(host="y").evaluate_source("(datasets)")
check_condition(outcome in ("unknown", "returned") or (outcome, names) == ("not-applied", "()"),
                "no dataset after the outcome not-applied", f"{outcome}, and (datasets) = {names}")
