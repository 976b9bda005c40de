# A flipped bit in a client's id in `group_clients` must not restore a client that never existed.
# The control leaves the file intact.
# case: severity=3
import time

from harness import IS_CONTROL, Cluster, check_equal

# The file ends with the id, the client flag, the silence duration, the bucket count and one bucket.
CLIENT_ID_OFFSET = -(8 + 1 + 4 + 1 + 8)

cluster = Cluster("a")
subscriber = cluster.connect_client()
subscriber.run_setup("(group-join! 'subscribers) (sleep 2)")
cluster.stop_machines("a")
path = cluster._directories["a"] / "data" / "group_clients"
content = bytearray(path.read_bytes())
if not IS_CONTROL:
    content[CLIENT_ID_OFFSET + 3] ^= 1
path.write_bytes(content)
cluster.start_machines("a")
time.sleep(5)
check_equal("the number of members", "1", cluster.connect_client(user="bob").evaluate_source(
    "(guard (error ((node-down-error? error) 'node-down)) (length (group-members 'subscribers)))"))
