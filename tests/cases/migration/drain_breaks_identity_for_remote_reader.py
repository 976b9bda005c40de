# Two reads of an unchanged cell by a process on another node are eq?, also across a drain.
# case: severity=1
from harness import IS_CONTROL, Cluster, check_equal

STORE_COUNT = 10 if IS_CONTROL else 100
COMPARISON = "(list (eq? snapshot (unbox orders)) (pair? (memq (car snapshot) (unbox orders))))"

cluster = Cluster()
client = cluster.connect_client()
client.run_setup(f"""
(define orders
  (let ((parent (self)))
    (spawn-daemon 'a0 (lambda () (let ((cell (box '()))) (send parent cell) (recv) (unbox cell))))
    (recv)))
(do ((index 0 (+ index 1))) ((= index {STORE_COUNT}))
  (set-box! orders (cons (list 'order index) (unbox orders))))
(define snapshot (unbox orders))""")
check_equal("eq? and memq before the drain", "(#t #t)", client.evaluate_source(COMPARISON))
cluster.drain_node("a0")
check_equal("eq? and memq after the drain", "(#t #t)", client.evaluate_source(COMPARISON))
