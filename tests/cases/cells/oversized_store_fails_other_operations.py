# case: severity=3
"""A store that is too large for a box's home must not fail the operations of other processes."""

from harness import IS_CONTROL, Cluster, check_equal

cluster = Cluster("a", max_memory="128M")
client = cluster.connect_client()
client.run_setup(f"""
  (define parent (self))
  (define curve (run-on-node 'a0 (lambda () (box 0))))
  (define other-box (run-on-node 'a0 (lambda () (box 0))))
  (define (read-until-error)
    (let ((result (capture-error (unbox curve))))
      (if (captured-error? result) (send parent result) (read-until-error))))
  (do ((count 0 (+ count 1))) ((= count 20)) (spawn read-until-error))
  (define (store-large-value)
    (capture-error (set-box! {"other-box" if IS_CONTROL else "curve"}
                             (make-f64vector 10000000 (random-real)))))""")
check_equal("whether each store raises", "(#t #t #t)", client.evaluate_source(
    "(map (lambda (_) (captured-error? (store-large-value))) (iota 3))"))
check_equal("the first error of a read", "none",
            client.evaluate_source("(recv (error error) (after 0.5 'none))"))
