# A crashed node is listed as `down` "until a node of its name returns, its machine is
# decommissioned, or a day has passed", also if the other machines lost power with it and returned.
# case: severity=3
import json
import time

from harness import IS_CONTROL, Cluster, check_equal

cluster = Cluster("abc", has_namespaces=True)
if IS_CONTROL:
    cluster.kill_machines("c")
else:
    cluster.kill_machines("abc")
    time.sleep(0.5)
    cluster.start_machines("ab")
    cluster.resume_catalog("c")
time.sleep(10)
rows = json.loads(cluster.run_command("top", "--json").stdout)["nodes"]
check_equal("statuses", {"a0": "up", "b0": "up", "c0": "down"},
            {row["name"]: row["status"] for row in rows})
