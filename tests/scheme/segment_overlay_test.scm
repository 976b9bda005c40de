;; A write to a large graph that several processes have received must be visible to the writer in
;; every way, and to no other process.
(load "tests/scheme/check.scm")

(define-record-type item (make-item weight) item? (weight item-weight set-item-weight!))

(define graph
  (vector-append
   (vector (list 1 2 3) (make-item 1) (f64vector 1.0 2.0) (string-copy "abc") (iota 2000))
   (make-vector 1200000 0)))

(define (run-in-worker procedure)
  (let ((parent (self)) (graph graph))
    (spawn-link (lambda () (send parent (procedure graph))))
    (recv)))

(define (write-fields! graph)
  (set-car! (vector-ref graph 0) (list 'new))
  (set-cdr! (cdr (vector-ref graph 0)) (list 30 40))
  (set-item-weight! (vector-ref graph 1) 1e300)
  (f64vector-set! (vector-ref graph 2) 1 0.5)
  (f64vector-set! (vector-ref graph 2) 1 2.5))

(define (read-fields graph)
  (list (car (vector-ref graph 0)) (caddr (vector-ref graph 0))
        (item-weight (vector-ref graph 1)) (f64vector-ref (vector-ref graph 2) 1)))

(define written '((new) 30 1e300 2.5))

(define (check-after-writes observe expected)
  (check-equal (run-in-worker (lambda (graph) (write-fields! graph) (observe graph))) expected)
  (check-equal (run-in-worker read-fields) '(1 3 1 2.0))
  (check-equal (read-fields graph) '(1 3 1 2.0)))

;; Repeated sends move the graph to a segment, and make the procedures above hot.
(do ((index 0 (+ index 1))) ((= index 300)) (check-after-writes read-fields written))

(check-after-writes (lambda (graph) (sleep 0.001) (collect-garbage) (read-fields graph)) written)

;; Built-in procedures, `apply` and sends see the writes.
(check-after-writes (lambda (graph) (length (vector-ref graph 0))) 4)
(check-after-writes (lambda (graph) (apply + (cdr (vector-ref graph 0)))) 72)
(check-after-writes (lambda (graph) (list (list (vector-ref graph 2)))) '((#f64(1.0 2.5))))
(check-after-writes (lambda (graph) (send (self) graph) (read-fields (recv))) written)
(check-after-writes (lambda (graph)
                      (let ((setting (make-parameter #f)) (worker (self)))
                        (parameterize ((setting (vector-ref graph 1)))
                          (spawn (lambda () (send worker (item-weight (setting))))))
                        (recv)))
                    1e300)

;; The writes survive a write by a built-in procedure, many more writes and a long computation.
(for-each
 (lambda (action) (check-after-writes (lambda (graph) (action graph) (read-fields graph)) written))
 (list (lambda (graph) (string-fill! (vector-ref graph 3) #\x))
       (lambda (graph)
         (do ((rest (vector-ref graph 4) (cdr rest))) ((= (car rest) 1000)) (set-car! rest 0)))
       (lambda (graph) (do ((index 0 (+ index 1))) ((= index 3000000))))))

;; An uncaught object carries the writes to a monitor.
(let ((graph graph))
  (spawn-monitor (lambda () (write-fields! graph) (raise (vector-ref graph 0))))
  (check-equal (recv (('down _ _ reason) reason)) '((new) 2 30 40)))

;; A few writes to strings, numeric vectors and hash tables cost no copy of the graph.
(let* ((table (alist->hash-table (map (lambda (key) (cons key key)) (iota 100000))))
       (parts (list table (make-string 500000 #\a) (make-bytevector 2000001 0))))
  (define (read-parts)
    (list (map (lambda (key) (hash-table-ref/default table key #f)) '(1 2 "new"))
          (substring (cadr parts) 0 3)
          (bytevector-copy (caddr parts) 1999998)))
  (define (write-parts!)
    (hash-table-set! table 1 (list 'one))
    (hash-table-delete! table 2)
    (hash-table-set! table "new" 3)
    (string-set! (cadr parts) 1 #\λ)
    (bytevector-u8-set! (caddr parts) 1999999 1)
    (bytevector-u8-set! (caddr parts) 2000000 5)
    (sleep 0.001)
    (collect-garbage))
  (define written-parts '(((one) #f 3) "aλa" #u8(0 1 5)))
  (do ((round 0 (+ round 1))) ((= round 3))
    (check-equal (run-in-worker (lambda (graph)
                                  (write-parts!)
                                  (sleep 0.001)
                                  (list (read-parts)
                                        (< (cdr (assq 'memory (process-info (self)))) 1000000))))
                 (list written-parts #t))
    (check-equal (run-in-worker (lambda (graph)
                                  (let ((key (box 0)))
                                    (write-parts!)
                                    (hash-table-set! table key 'by-address)
                                    (list (read-parts) (hash-table-ref table key)))))
                 (list written-parts 'by-address))
    (check-equal (run-in-worker (lambda (graph)
                                  (do ((key 100000 (+ key 1))) ((= key 200000) (hash-table-size table))
                                    (hash-table-set! table key key))))
                 200000)
    (check-equal (run-in-worker (lambda (graph) (read-parts))) '((1 2 #f) "aaa" #u8(0 0 0)))))
