(load "tests/scheme/check.scm")

(define-record-type instrument (make-instrument name) instrument? (name instrument-name))

(define keys
  (list 1 2.5 1/3 (expt 10 30) #\a "text" 'symbol (gensym) (self) (make-ref) (list 1 "a") (box 1)
        (make-instrument "bond") (f64vector 1) (make-parameter 1) car))

(define (look-up-own-keys table)
  (map (lambda (key) (hash-table-ref table key)) (hash-table-keys table)))

(for-each
 (lambda (node)
   (check-equal (await (async node (lambda () (map hash keys)))) (map hash keys))
   (for-each (lambda (same?)
               (let* ((indexes (iota (length keys)))
                      (table (alist->hash-table (map cons keys indexes) same?))
                      (returned (await (async node (lambda () (thaw table))))))
                 (check-equal (await (async node (lambda () (look-up-own-keys table)))) indexes)
                 (check-equal (look-up-own-keys returned) indexes)
                 (check-equal returned table)))
             (list eqv? equal?)))
 (nodes))

(define (make-scaler factor) (lambda (number) (* factor (length keys) number)))
(check-equal (await (async (car (nodes)) (lambda () (make-scaler 2)))) (make-scaler 2))

(define memoized-square (memoize square))
(check-equal (parallel-map memoized-square '(1 2 2)) '(1 4 4))

(dataset-put! 'prices (make-table '((price 1.0 2.0 6.0))))
(check-equal (with-dataset 'prices (lambda (table) (median (table-column table 'price)))) 2.0)
