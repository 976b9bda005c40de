# case: timeout=90 severity=3
"""A drain that succeeds must leave a readable replica of each dataset that was put during it,
although the remaining replica is damaged just after the put. The control damages nothing."""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Cluster, check_equal

cluster = Cluster("ab")
client = cluster.connect_client()
client.run_setup("""
  (define parent (self))
  (define task (async 'b0 (lambda () (send parent (self)) (recv (value value)))))
  (define task-pid (recv (pid pid)))""")
drain = ThreadPoolExecutor().submit(cluster.drain_node, "b0")
time.sleep(1.5)
client.run_setup("(dataset-put! 'prices (iota 2000))")
for path in [] if IS_CONTROL else (cluster._directories["a"] / "data/files/replicas").iterdir():
    with path.open("r+b") as replica:
        replica.seek(500)
        replica.write(b"XXXXXXXX")
time.sleep(3)
client.run_setup("(send task-pid #t) (await task)")
drain.result()
client.process.kill()
cluster.stop_machines("ba")
cluster.start_machines("a")
check_equal("the dataset's length", "2000", cluster.connect_client().evaluate_source(
    "(capture-error (length (dataset-ref 'prices)))"))
