"""MIG7, MIG10: a drain does not wait for a task result that its connected client has given up.

The client is cut off from machine a while a task with an effect runs there, and `await` raises
node-down. After the partition has ended, the client reaches a0 and waits for nothing.
"""
# case: severity=2

import time

from harness import IS_CONTROL, Cluster, check_condition, check_equal

PARTITION_SECONDS = 6

cluster = Cluster("abc", has_namespaces=True)
client = cluster.connect_client()
client.run_setup("""
  (define parent (self))
  (define task (async 'a0 (lambda () (send parent 'started) (sleep 1) 42)))
  (recv ('started #t))""")
with cluster.partition_hosts("" if IS_CONTROL else "a", "x"):
    time.sleep(PARTITION_SECONDS)
    print("await:", client.evaluate_source("(capture-error (await task))"))
time.sleep(3)
check_equal("a new task on a0", "a0", client.evaluate_source("(await (async 'a0 current-node))"))
result = cluster.run_command("drain", "a0", "--timeout=10")
check_condition(result.returncode == 0, "a0 is drained", result.stdout)
