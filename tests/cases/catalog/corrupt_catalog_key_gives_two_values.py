# After a crash of all three machines, one flipped bit in a key of one catalog
# database never gives a name a second value. Each node returns the confirmed value or raises
# node-down.
# case: severity=1
import re
import time

from harness import IS_CONTROL, Cluster, check_condition

cluster = Cluster("abc", has_namespaces=True)
cluster.connect_client().run_setup("(dataset-put! 'prices (make-f64vector 1000 1.0))")
time.sleep(2)
cluster.kill_machines("abc")
time.sleep(0.5)
if not IS_CONTROL:
    with (cluster._directories["a"] / "data/etcd/member/snap/db").open("r+b") as database:
        for match in re.finditer(b"file/dataset/prices", database.read()):
            database.seek(match.start())
            database.write(b"g")
cluster.start_machines("abc")
time.sleep(5)

client = cluster.connect_client()
client.evaluate_source("(dataset-put! 'prices (make-f64vector 1000 2.0) '(a0))")
time.sleep(1)
output = client.evaluate_source("""
  (define (read-mean)
    (guard (raised ((node-down-error? raised) 'node-down)) (mean (dataset-ref 'prices))))
  (map (lambda (node) (run-on-node node read-mean)) '(a0 b0 c0))""")
check_condition(set(output.strip("()").split()) <= {"1.0", "node-down"},
                "(1.0 1.0 1.0) on the nodes a0, b0 and c0", output)
