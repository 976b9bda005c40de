# A small `box-update!` succeeds although another process of its node concurrently submits an update
# whose captured data exceeds the home's --max-memory. The control's captured data is small.
# case: severity=2
from harness import IS_CONTROL, Cluster, check_equal

cluster = Cluster(machines="ab", max_memory="128M")
client = cluster.connect_client()
client.run_setup(f"""
  (define total (await (async 'a0 (lambda () (box 0)))))
  (define (increment-slowly old-total)
    (let ((deadline (+ (current-second) 4)))
      (do () ((> (current-second) deadline) (+ (abs old-total) 1)))))
  (define (add-first-price!)
    (let ((prices (make-f64vector {10 if IS_CONTROL else 20000000} 1.0)))
      (box-update! total (lambda (old-total) (+ old-total (f64vector-ref prices 0))))))
  ;; The first update keeps a request in flight, so that the other two share the next.
  (spawn (lambda () (box-update! total increment-slowly)))
  (sleep 0.1)
  (spawn (lambda () (capture-error (add-first-price!))))
  (sleep 2)""")
check_equal("the outcome of the small update", "applied", client.evaluate_source(
    "(capture-error (begin (box-update! total (lambda (old) (+ (abs old) 1))) 'applied))"))
