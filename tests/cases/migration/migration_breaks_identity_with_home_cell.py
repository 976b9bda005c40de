# A process that migrates away from a cell's home keeps a reference that is eq? to the content.
# case: severity=1
from harness import IS_CONTROL, Cluster, check_equal

STORE_COUNT = 10 if IS_CONTROL else 100

client = Cluster().connect_client()
check_equal("the results of eq? and memq before and after the migration", "((#t #t) (#t #t))",
            client.evaluate_source(f"""
(run-on-node 'a0
  (lambda ()
    (define orders (box '()))
    (run-on-node 'a0
      (lambda ()
        (do ((index 0 (+ index 1))) ((= index {STORE_COUNT}))
          (set-box! orders (cons (list 'order index) (unbox orders))))))
    (let* ((snapshot (unbox orders))
           (compare-identities
            (lambda ()
              (list (eq? snapshot (unbox orders)) (pair? (memq (car snapshot) (unbox orders))))))
           (initial-results (compare-identities)))
      (migrate! 'b0)
      (list initial-results (compare-identities)))))"""))
