"""A daemon's reference to an element of its shared list is still that element after a drain.

The control's list has 10 elements instead of 100.
"""
# case: severity=1

from harness import IS_CONTROL, Cluster, check_equal

ORDER_COUNT = 10 if IS_CONTROL else 100

cluster = Cluster("abc")
client = cluster.connect_client()
client.run_setup(f"""
(define (serve-orders)
  (define orders (box '()))
  (spawn (lambda () (unbox orders)))
  (do ((index 0 (+ index 1))) ((= index {ORDER_COUNT}))
    (set-box! orders (cons (vector 'order index) (unbox orders))))
  (let ((pending (list-copy (take-right (unbox orders) 3))))
    (let loop ()
      (recv (('call from _)
             (reply from (count (lambda (order) (memq order (unbox orders))) pending))
             (loop))))))
(define service (spawn-daemon 'a0 serve-orders))
""")
check_equal("orders before the drain", "3", client.evaluate_source("(call service 0)"))
cluster.drain_node("a0")
check_equal("orders after the drain", "3", client.evaluate_source("(call service 0)"))
