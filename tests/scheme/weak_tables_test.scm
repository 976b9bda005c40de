(load "tests/scheme/check.scm")

(define table (make-weak-table))
(define kept-keys (map list (iota 3000)))

(define (add-entries!)
  (for-each (lambda (key)
              (weak-table-set! table key (vector key))
              ;; An entry whose value refers to its key does not keep that key alive.
              (let ((temporary (list key))) (weak-table-set! table temporary (list temporary)))
              (make-vector 1000))
            kept-keys)
  (weak-table-set! table (box 1) 'dropped))

(add-entries!)
(collect-garbage)
(check-equal (weak-table-count table) 3000)
(check-true (every (lambda (key) (eq? (vector-ref (weak-table-ref table key #f) 0) key)) kept-keys))
(check-equal (weak-table-ref table (list 0) 'absent) 'absent)

(for-each (lambda (key) (weak-table-delete! table key)) (cdr kept-keys))
(weak-table-set! table (car kept-keys) 'replaced)
(check-equal (weak-table-count table) 1)
(check-equal (weak-table-ref table (car kept-keys) #f) 'replaced)

(define identity-keys (list 'name 7 1e200 (expt 10 30) 2/3 (make-ref) (box 0) (make-parameter 1)))
(for-each (lambda (key index) (weak-table-set! table key index)) identity-keys (iota 8))
(collect-garbage)
(check-equal (map (lambda (key) (weak-table-ref table key #f)) identity-keys) (iota 8))
(check-equal (weak-table-ref table (* (expt 10 15) (expt 10 15)) #f) 3)

(define gensym-table (make-weak-table))
(define kept-gensym (gensym))
(weak-table-set! gensym-table kept-gensym 'kept)
(for-each (lambda (index) (weak-table-set! gensym-table (gensym) index)) (iota 1000))
(collect-garbage)
(check-equal (weak-table-count gensym-table) 1)
(check-equal (weak-table-ref gensym-table kept-gensym #f) 'kept)
