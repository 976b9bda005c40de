# The tombstone that 0.2.0 wrote for a long ring has the digest of one unrolling. A put of another
# unrolling is refused and stores nothing, and a put of the same one restores the dataset. The
# archive is a stopped store of 2491d04, on which the user `ann` put the unrolled ring and dropped
# it. The control omits the refused put.
# case: severity=3
from harness import IS_CONTROL, Cluster, check_equal

cluster = Cluster("a")
cluster.restart_from_archive("a", "tests/golden/stored_dropped_ring_1.tar.xz")
client = cluster.connect_client("ann")
client.run_setup("(define period (cons 1 (make-list 4999 0)))")


def put_ring(elements: str) -> str:
    return client.evaluate_source(f"""
      (list (guard (raised ((dataset-error? raised) 'refused))
              (dataset-put! 'ring (apply circular-list {elements}))
              'stored)
            (datasets))""")


if not IS_CONTROL:
    check_equal("the put of one period", "(refused ())", put_ring("period"))
check_equal("the put of two periods", "(stored (ring))", put_ring("(append period period)"))
check_equal("whether the dataset equals the ring", "#t", client.evaluate_source(
    "(equal? (dataset-ref 'ring) (apply circular-list period))"))
