# MIG2, P5: a dataset that a new holder has loaded from disk consists of the same objects as the one
# that was put, whatever it contains.
# case: severity=1
from harness import Cluster, check_equal, wait_until

cluster = Cluster("abc")
client = cluster.connect_client()
client.run_setup("""
  (define-record-type point (make-point x) point? (x point-x))
  (define (make-table same?)
    (let ((table (make-hash-table same?)))
      (for-each (lambda (key) (hash-table-set! table key (list key))) (list 1 2 'a "b" (list 3)))
      (hash-table-delete! table 2)
      table))
  (define contents
    (list (list "abc" (vector) (vector 1 2) (make-point 1/3) (expt -7 99) 1e300
                (bytevector 1) (self))
          (map list (iota 100000))
          (f64vector 1.0 (/ 0.0 0.0) (sqrt 2))
          (circular-list 1 2)
          (make-table equal?)
          (make-table eq?)
          (lambda (items) (map make-table (cons '(1 2) items)))
          (list (delay 1) (make-rng 1 2))))
  (define names (iota (length contents)))
  (for-each (lambda (name content) (dataset-put! name (list content) '(a0 b0))) names contents)
  (define (serve-comparisons roots)
    (recv (('call from _)
           (reply from
                  (remove (lambda (name) (eq? (list-ref roots name) (dataset-ref name))) names))
           (serve-comparisons roots))))
  (define daemons
    (map (lambda (node) (spawn-daemon node (lambda () (serve-comparisons (map dataset-ref names)))))
         '(a0 b0 c0)))
  (define (list-changed-names) (map (lambda (pid) (call pid 0)) daemons))
  (define (all-loaded?) (every (lambda (name) (pair? (memq 'c0 (dataset-nodes name)))) names))""")
check_equal("before the drain", "(() () ())", client.evaluate_source("(list-changed-names)"))
cluster.drain_node("a0")
wait_until(lambda: client.evaluate_source("(all-loaded?)") == "#t", 30)
check_equal("after the drain", "(() () ())", client.evaluate_source("(list-changed-names)"))
