# With two machines, a large put succeeds if the learner starts while the voter writes the value.
# case: timeout=90 severity=2
import time

from harness import IS_CONTROL, Cluster, check_equal

cluster = Cluster("ab", has_namespaces=True)
client = cluster.connect_client()
client.run_setup("""
  (define (put-until-stopped prefix)
    (let loop ((index 0))
      (dataset-put! (list prefix index) (make-f64vector 3000 1.0))
      (recv ('stop 'stored) (after 0.002 (loop (+ index 1))))))
  (define (start-writer prefix)
    (let ((parent (self)))
      (spawn (current-node) (lambda () (send parent (capture-error (put-until-stopped prefix)))))))
""")
for round_index in range(2):
    cluster.drain_node("b0")
    cluster.stop_machines("b")
    time.sleep(4)
    client.run_setup(f"(define writers (map start-writer (iota 3 {3 * round_index})))")
    if not IS_CONTROL:
        cluster.start_machines("b")
    check_equal("the outcomes of the writers", "(stored stored stored)", client.evaluate_source(
        "(map (lambda (writer) (send writer 'stop) (recv)) writers)"))
    if IS_CONTROL:
        break
