# case: timeout=90 severity=2
"""A small store must not wait 3 s for each queued store that the box's home refuses.
In the control the home has room for the large stores."""

from harness import IS_CONTROL, Cluster, check_condition

cluster = Cluster("a", max_memory="1G" if IS_CONTROL else "128M")
client = cluster.connect_client()
client.run_setup("""
  (define curve (run-on-node 'a0 (lambda () (box 0))))
  (define (hold-memory)
    (let ((vectors (map (lambda (_) (make-f64vector 125000 (random-real))) (iota 48))))
      (recv)
      (display (length vectors))))
  (spawn 'a0 hold-memory)
  (sleep 1)
  (define (store-large-value)
    (capture-error (set-box! curve (make-f64vector 1500000 (random-real)))))
  (for-each (lambda (_) (spawn-link store-large-value)) (iota 16))
  (sleep 1)""")
result = client.evaluate_source("(begin (capture-error (set-box! curve 1)) 'returned)", timeout=20)
check_condition(result == "returned", "a result or an error within 20 s", result)
