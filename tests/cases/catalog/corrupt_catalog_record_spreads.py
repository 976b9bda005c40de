# One corrupt byte in the catalog database of the leader does not reach the other
# voters when they crash and restart one at a time. The datasets can still be listed.
# case: timeout=150 severity=1
import re
import time

from harness import IS_CONTROL, Cluster, check_condition, wait_until

MARKER = "unique-record-content"

cluster = Cluster("abc", has_namespaces=True)
# After 5,000 log entries, etcd sends a new member a copy of the leader's database.
cluster.connect_client().run_setup(f"""
  (dataset-put! '(rate 0) "{MARKER}")
  (define (start-writer node)
    (spawn node (lambda ()
                  (do ((index 0 (+ index 1))) ((= index 1800))
                    (dataset-put! (list node index) index (list node)))
                  (recv (('call from _) (reply from #t))))))
  (for-each (lambda (writer) (call writer 'wait)) (map start-writer (nodes)))""", 90)
[leader] = [member["machine"] for member in cluster._groups["a"].get_status()["catalog"]["members"]
            if member["role"] == "leader"]
if not IS_CONTROL:
    with (cluster._directories[leader] / "data/etcd/member/snap/db").open("r+b") as database:
        for match in re.finditer(MARKER.encode(), database.read()):
            database.seek(match.start())
            database.write(b"t")

for machine in "abc".replace(leader, ""):
    cluster.kill_machines(machine)
    time.sleep(0.5)
    cluster.start_machines(machine)
    time.sleep(8)

client = cluster.connect_client()
outputs = []


def try_listing() -> bool:
    outputs.append(client.evaluate_source("(capture-error (datasets '(rate)))"))
    return outputs[-1] == "((rate 0))"


check_condition(wait_until(try_listing, 20), "((rate 0)) within 20 s", outputs[-1])
