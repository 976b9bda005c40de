# Datasets that are read from disk keep their identities: equal ones are distinct objects, and a
# literal is the one that the dataset's code returns.
# case: severity=1
from harness import IS_CONTROL, Cluster, check_equal

cluster = Cluster("a")
cluster.connect_client().run_setup("""
(define (get-key) '(missing))
(define table (alist->hash-table (list (cons (get-key) 1)) eq?))
(dataset-put! 'model (lambda () (hash-table-ref/default table (get-key) #f)))
(for-each (lambda (size)
            (dataset-put! (list 'book size 0) (make-f64vector size 0.0))
            (dataset-put! (list 'book size 1) (make-f64vector size 0.0)))
          '(3 500000))""")
if not IS_CONTROL:
    cluster.stop_machines("a")
    cluster.start_machines("a")
check_equal("the lookup and the second books", "(1 0.0 0.0)",
            cluster.connect_client().evaluate_source("""
  (cons ((dataset-ref 'model))
        (map (lambda (size)
               (let ((books (await (async (lambda () (map dataset-ref (datasets `(book ,size))))))))
                 (f64vector-set! (first books) 0 100.0)
                 (f64vector-ref (second books) 0)))
             '(3 500000)))"""))
