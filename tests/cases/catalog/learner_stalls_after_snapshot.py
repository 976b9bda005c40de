# A new member that needs a snapshot of the catalog becomes a voter without waiting for etcd's
# request timeout of 7 s.
# case: timeout=120 severity=3
import re
from datetime import datetime

from harness import IS_CONTROL, Cluster, check_condition, check_equal

cluster = Cluster("a", has_namespaces=True)
cluster.connect_client().run_setup(f"""
  (for-each (lambda (index) (dataset-put! index index))
            (iota {10 if IS_CONTROL else 5500}))""", 80)
cluster.start_machines("bcde")
check_equal("voters", 5, cluster._groups["e"].get_status()["catalog"]["voters"])

times = {(store, action): datetime.fromisoformat(time) for time, action, store in
         re.findall(r"time=(\S+)Z .* action=(\w+) store=(\w+) result=ok", cluster.read_logs())}
# The second machine stays a learner until the third has started.
promotions = sorted((time, store) for (store, action), time in times.items() if action == "promote")
delays = [(time - times[store, "add"]).total_seconds() for time, store in promotions[1:]]
check_condition(max(delays) < 7, "under 7 s between each addition and its promotion", delays)
