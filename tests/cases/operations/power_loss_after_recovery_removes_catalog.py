# DATA1, OPS7 (docs/storage.md#guarantees, docs/operations.md#recovery): a put that a recovered
# machine has confirmed survives a power loss that keeps only what was synced, as POSIX allows. The
# control omits the recovery.
# case: severity=1 timeout=90
import time

from fault_disk import FaultDisk
from harness import IS_CONTROL, Cluster, check_condition, run_alate

cluster = Cluster("")
disk = FaultDisk(cluster, "a")
cluster.start_machines("a")
cluster.connect_client().run_setup("(dataset-put! 'monday (iota 3000))")
cluster.stop_machines("a")
if not IS_CONTROL:
    result = run_alate("cluster", "recover", "--dir", disk.path)
    check_condition(result.returncode == 0, "a recovery", result.stdout)
cluster.start_machines("a")
cluster.connect_client().run_setup("(dataset-put! 'tuesday (iota 4000))")
time.sleep(3)
disk.cut_power(keeps_unsynced_names=False)

etcd_entries = sorted(path.name for path in (disk.path / "data/etcd").rglob("*"))
cluster.start_machines("a")
names = cluster.connect_client().evaluate_source("(capture-error (datasets))")
check_condition(names == "(monday tuesday)", "(monday tuesday)",
                f"{names}; DIR/data/etcd had {etcd_entries}")
