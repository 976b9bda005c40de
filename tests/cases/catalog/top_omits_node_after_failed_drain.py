# A node that is stopped although its drain has failed, and so loses a shared cell, is listed
# as `down` by `alate top`.
# case: severity=3
import json
import time

from harness import IS_CONTROL, Cluster, check_equal

cluster = Cluster("abc", has_namespaces=True)
cluster.connect_client().run_setup("(define cell (run-on-node 'c0 (lambda () (box 1))))")
if not IS_CONTROL:
    check_equal("exit status of the drain", 1, cluster.run_command("drain", "c0").returncode)
cluster.stop_machines("c")
time.sleep(6)
nodes = json.loads(cluster.run_command("top", "--json").stdout)["nodes"]
check_equal("status of each node", {"a0": "up", "b0": "up", "c0": "down"},
            {node["name"]: node["status"] for node in nodes})
