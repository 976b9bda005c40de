# After a power loss of every machine, `alate top` lists a node that has not returned as down,
# also if another node of its machine has. In the control, only that node crashes.
# case: severity=3
import json
import time

from harness import IS_CONTROL, Cluster, check_equal

cluster = Cluster("a", node_count=2)
time.sleep(2)
if IS_CONTROL:
    cluster.kill_node("a1")
else:
    group = cluster._groups["a"]
    cluster.kill_machines("a")
    cluster._groups["a"] = group
    time.sleep(1)
    cluster.restart_node("a0")
time.sleep(6)
nodes = json.loads(cluster.run_command("top", "--json").stdout)["nodes"]
check_equal("statuses", {"a0": "up", "a1": "down"},
            {node["name"]: node["status"] for node in nodes})
