# case: timeout=90 severity=3
"""The replica that remains after a drain is damaged just after its put. A read then raises and
never returns other data, and the drained disk still has the value. The control damages nothing."""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Cluster, check_equal, wait_until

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
READ_SOURCE = """(guard (raised ((dataset-error? raised) 'unreadable))
                   (equal? (dataset-ref 'prices) (iota 2000)))"""
check_equal("the read without the drained machine", "#t" if IS_CONTROL else "unreadable",
            cluster.connect_client().evaluate_source(READ_SOURCE))
cluster.start_machines("b")
client = cluster.connect_client()
wait_until(lambda: client.evaluate_source(READ_SOURCE) == "#t", 20)
check_equal("the read after its return", "#t", client.evaluate_source(READ_SOURCE))
