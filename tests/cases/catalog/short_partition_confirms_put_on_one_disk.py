# docs/storage.md: with two running machines, a put that has returned is on both disks, so it
# survives the loss of the voter's disk. A partition of about 4 s interrupts the copies of some
# puts. The control omits the partition.
# case: timeout=180 severity=1
import contextlib
import time

from harness import IS_CONTROL, Cluster, check_equal, run_alate

BATCH_SIZE = 30
BASE_SIZE = 100000
SIZE_STEP = 200
PARTITION_DURATIONS = [0] if IS_CONTROL else [3.5, 3.7, 4.3, 3.4, 4.0, 3.6, 4.2, 3.8]

cluster = Cluster("ab", node_count=3, has_namespaces=True)
client = cluster.connect_client()
client.run_setup(f"""
  (dataset-put! 'first (iota 3000))
  (define (get-name index) (string->symbol (format "value-~a" index)))
  (define (start-put index)
    (let ((parent (self)) (value (make-bytevector (+ {BASE_SIZE} (* {SIZE_STEP} index)) 7)))
      (spawn (lambda ()
               (send parent (capture-error (dataset-put! (get-name index) value) index))))))""")
time.sleep(5)
cluster.limit_bandwidth("b", 40)  # Keeps copies in transit when the partition begins.


def has_replica_on_learner(index: int) -> bool:
    """The size of a replica identifies its dataset."""
    for path in (cluster._directories["b"] / "data").rglob("*"):
        with contextlib.suppress(OSError):
            if (path.stat().st_size - BASE_SIZE) // SIZE_STEP == index:
                return True
    return False


def find_unreplicated_put() -> int | None:
    for batch_index, duration in enumerate(PARTITION_DURATIONS):
        client.run_setup(f"""(for-each (lambda (index) (start-put index) (sleep 0.01))
                                       (iota {BATCH_SIZE} {batch_index * BATCH_SIZE}))""")
        with cluster.partition_hosts("b" if duration else "", "ax"):
            time.sleep(duration)
        for _ in range(BATCH_SIZE):
            outcome = client.evaluate_source("(recv)")
            if outcome.isdigit() and not has_replica_on_learner(int(outcome)):
                return int(outcome)
        time.sleep(3)
    return None


index = find_unreplicated_put()
if index is not None:
    cluster.kill_machines("ab")
    cluster.wait_for_exit("b")
    time.sleep(0.5)
    check_equal("exit status of cluster recover", 0,
                run_alate("cluster", "recover", "--dir", cluster._directories["b"]).returncode)
    cluster.start_machines("b")
    check_equal(f"the size of the confirmed value-{index}", str(BASE_SIZE + SIZE_STEP * index),
                cluster.connect_client().evaluate_source(
                    f"(capture-error (bytevector-length (dataset-ref 'value-{index})))"))
