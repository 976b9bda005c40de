# A proxy for a box on a0 that passes through b0 and c1 to c0 during a partition between
# a and c is usable after the partition, even if c1 has died. Neither a0 nor c0 fails.
# case: timeout=75 severity=1
import time

from harness import IS_CONTROL, Cluster, check_equal, wait_until

cluster = Cluster(node_count=2, has_namespaces=True)
client = cluster.connect_client()
client.run_setup("""
  (define (serve-cell cell)
    (recv (('call from _) (reply from (capture-error (unbox cell))) (serve-cell cell))))
  (define (spawn-forwarder node receiver)
    (spawn node (lambda ()
                  (let ((cell (recv)))
                    (recv (('call from _) (send/ack receiver cell) (reply from #t)))))))
  (define holder (spawn 'c0 (lambda () (serve-cell (recv)))))
  (define second-forwarder (spawn-forwarder 'c1 holder))
  (define first-forwarder (spawn-forwarder 'b0 second-forwarder))
  (run-on-node 'a0 (lambda () (send/ack first-forwarder (box 42)) #t))""")
with cluster.partition_hosts("a", "c"):
    client.run_setup("(call first-forwarder 'forward) (call second-forwarder 'forward)")
    if not IS_CONTROL:
        cluster.kill_node("c1")
    time.sleep(30)
wait_until(lambda: client.evaluate_source("(call holder 'read)") == "42", 12)
client.run_setup("(run-on-node 'c0 (lambda () (unbox (run-on-node 'a0 (lambda () (box 0))))))")
check_equal("the value of the box", "42", client.evaluate_source("(call holder 'read)"))
