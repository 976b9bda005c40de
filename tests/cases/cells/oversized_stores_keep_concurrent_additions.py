# case: severity=3
"""Each operation that was combined with an oversized store is applied exactly once."""

from harness import Cluster, check_equal

cluster = Cluster("a", max_memory="128M")
client = cluster.connect_client()
client.run_setup("""
  (define parent (self))
  (define total (run-on-node 'a0 (lambda () (box 0))))
  (define large-value (freeze (make-f64vector 10000000 (random-real))))
  (define (add-until-stopped count)
    (recv ('stop (send parent count))
          (after 0 (box-add! total 1) (unbox total) (add-until-stopped (+ count 1)))))
  (define (store-large-value)
    (send parent (captured-error? (capture-error (set-box! total large-value)))))
  (define (receive-values count) (map (lambda (_) (recv (value value))) (iota count)))
  (define adders (map (lambda (_) (spawn-link (lambda () (add-until-stopped 0)))) (iota 500)))
  (for-each (lambda (_) (spawn-link store-large-value)) (iota 4))""")
check_equal("whether each store raises", "(#t #t #t #t)",
            client.evaluate_source("(receive-values 4)"))
check_equal("the confirmed additions minus the total", "0", client.evaluate_source("""
  (begin (for-each (lambda (adder) (send adder 'stop)) adders)
         (let ((confirmed-count (apply + (receive-values 500))))
           (- confirmed-count (unbox total))))"""))
