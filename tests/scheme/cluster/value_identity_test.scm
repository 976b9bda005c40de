;; Identity and modification of values that are large, or that span many segments.

(load "tests/scheme/cluster/support.scm")

(define (get-missing) '(missing))
(define rows (make-vector 400000 (get-missing)))
(define (count-missing) (vector-count (lambda (row) (eq? row (get-missing))) rows))
(check-equal (await (async count-missing)) 400000)

(define accounts '())
(await (async (lambda () (length accounts))))
(do ((index 0 (+ index 1))) ((= index 50))
  (set! accounts (cons (make-vector (if (< index 4) 300000 1) 100) accounts)))
(define (credit-accounts)
  (let ((copies (thaw accounts)))
    (for-each (lambda (account) (vector-set! account 0 (+ 5 (vector-ref account 0)))) copies)
    (delete-duplicates (map (lambda (account) (vector-ref account 0)) copies))))
(check-equal (await (async credit-accounts)) '(105))
(check-equal (await (async (lambda () (eq? accounts accounts)))) #t)

(define call-count 0)
(define get-price
  (memoize (lambda (prices index) (set! call-count (+ call-count 1)) (vector-ref prices index))))
(define prices (make-vector 1000000 1))
(do ((index 0 (+ index 1))) ((= index 1000)) (get-price prices (modulo index 10)))
(check-equal call-count 10)
(do ((price 2 (+ price 1))) ((= price 10))
  (vector-set! prices 500000 price)
  (check-equal (get-price prices 500000) price))

;; A conflict of values whose digests are ambiguous is still reported.
(define (compute-returns . prices)
  (f64vector-map (lambda (price) (/ price price)) (list->f64vector prices)))
(define (try-put name value)
  (guard (raised ((dataset-error? raised) 'refused)) (dataset-put! name value) 'stored))
(check-equal (try-put 'returns (compute-returns 0.0 1.0)) 'stored)
(check-equal (try-put 'returns (compute-returns 1.0 0.0)) 'refused)
(check-equal (try-put 'returns (f64vector +nan.0 1.0)) 'stored)
(dataset-drop! 'returns)
(check-equal (try-put 'returns (compute-returns 1.0 0.0)) 'refused)
(check-equal (try-put 'ring (circular-list 1 2)) 'stored)
(check-equal (try-put 'ring (circular-list 2 1)) 'refused)

;; After a drop, the order of cyclic keys does not count, but the value of each does.
(define (make-ring-table entries)
  (alist->hash-table (map (lambda (entry) (cons (circular-list 0 0 (car entry)) (cdr entry))) entries)))
(check-equal (try-put 'ring-table (make-ring-table '((1 . 10) (2 . 20) (3 . "c")))) 'stored)
(dataset-drop! 'ring-table)
(check-equal (try-put 'ring-table (make-ring-table '((2 . 10) (1 . 20) (3 . "c")))) 'refused)
(check-equal (try-put 'ring-table (make-ring-table '((3 . "c") (2 . 20) (1 . 10)))) 'stored)
