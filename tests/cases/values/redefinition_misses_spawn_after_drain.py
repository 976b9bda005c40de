# A new process gets the new definition for a procedure that its parent stored in a remote box, also
# after a drain has moved the box. The control does not drain.
# case: severity=1
from harness import IS_CONTROL, Cluster, check_condition

cluster = Cluster("abc")
client = cluster.connect_client()
client.run_setup("""
  (define (serve-box shared-box)
    (recv (('call from _) (reply from shared-box)))
    (serve-box shared-box))
  (define model (call (spawn-daemon 'b0 (lambda () (serve-box (box #f)))) 'get))
  (define rate 5)
  (define (get-rate) rate)
  (define (run-model) ((unbox model)))
  (set-box! model (lambda () (* 100 (get-rate))))""")
if not IS_CONTROL:
    cluster.drain_node("b0")
client.run_setup("(run-model)")
client.run_setup("(define rate 6)")
output = client.evaluate_source(
    "(capture-error (run-on-node 'c0 (lambda () (capture-error (run-model)))))")
check_condition(output == "600",
                "600", output)
