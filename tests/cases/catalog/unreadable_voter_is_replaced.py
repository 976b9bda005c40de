# A voter whose database stays unreadable is replaced, also if it starts before the others have a
# quorum. The control has no read error.
# case: timeout=120 severity=2
import json

from fault_disk import FaultDisk
from harness import IS_CONTROL, Cluster, check_equal, run_alate, wait_until

cluster = Cluster("")
disk = FaultDisk(cluster, "c")
cluster.start_machines("abc")
cluster.connect_client().run_setup("(dataset-put! 'first 1)")
cluster.stop_machines("cab")
database_inodes = []


def select_fault(operation: str, inode) -> str | None:
    """Fails the reads of the original database, but not those of its replacement."""
    if IS_CONTROL or operation != "read" or not inode.path.endswith("/db"):
        return None
    database_inodes.append(inode)
    return "error" if inode is database_inodes[0] else None


def count_live_voters() -> int:
    output = run_alate("cluster", "status", "--json", "--dir", cluster._directories["a"]).stdout
    return (json.loads(output)["catalog"] or {}).get("live_voters", 0)


disk.select_fault = select_fault
cluster.start_machines("cab")
wait_until(lambda: count_live_voters() == 3, 30)
check_equal("the number of live voters", 3, count_live_voters())
