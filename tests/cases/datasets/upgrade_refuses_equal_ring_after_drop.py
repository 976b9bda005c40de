# After an upgrade from 0.2.0, a put of an `equal?` ring restores a dropped dataset. The archive is
# a stopped store of 2491d04, on which the user `ann` put the unrolled ring and dropped it. The
# control puts the unrolled ring.
# case: severity=3
from harness import IS_CONTROL, Cluster, check_equal

cluster = Cluster("a")
cluster.restart_from_archive("a", "tests/golden/stored_dropped_ring_1.tar.xz")
client = cluster.connect_client("ann")
client.run_setup("(define period (cons 1 (make-list 4999 0)))")
elements = "(append period period)" if IS_CONTROL else "period"
check_equal("the put", "stored", client.evaluate_source(
    f"(capture-error (dataset-put! 'ring (apply circular-list {elements})) 'stored)"))
