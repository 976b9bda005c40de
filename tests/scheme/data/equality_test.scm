(load "tests/scheme/check.scm")

(define-record-type point (make-point x y) point? (x point-x) (y point-y))
(define-record-type extent (make-extent x y) extent? (x extent-x) (y extent-y))

(define (check-same left right)
  (check-true (equal? left right))
  (check-equal (hash left) (hash right)))

(define (check-different left right) (check-true (not (equal? left right))))

(check-equal (list (eqv? (expt 10 30) (expt 10 30)) (eqv? 1/2 (/ 2 4)) (eqv? 0.0 -0.0)) '(#t #t #f))
(check-different (expt 10 30) (- (expt 10 30)))
(check-different 1 1.0)
(check-same (make-point 1 (list "a")) (make-point 1 (list (string #\a))))
(check-different (make-point 1 2) (make-extent 1 2))
(check-different (box 1) (box 1))

;; Cycles compare by their unfoldings.
(check-same (circular-list 1 2) (cons 1 (circular-list 2 1 2 1)))
(check-different (circular-list 1) (append (make-list 5000 1) (circular-list 2)))

(define (nest-value wrap depth leaf) (fold (lambda (index inner) (wrap inner)) leaf (iota depth)))
(define (duplicate inner) (vector inner inner))
(check-same (nest-value list 200000 'a) (nest-value list 200000 'a))
(check-different (nest-value list 200000 'a) (nest-value list 200000 'b))
(check-same (nest-value duplicate 200 'a) (nest-value duplicate 200 'a))

;; Closures
(define (make-prefixer prefix) (lambda (items) (append prefix items)))
(check-same (make-prefixer (list 1)) (make-prefixer (list 1)))
(check-different (make-prefixer (list 1)) (make-prefixer (list 2)))
(check-different car cdr)

;; Hash tables compare in any order, even when their keys' hashes collide.
(define entries (map (lambda (index) (cons (append (iota 2000) (list index)) index)) (iota 5)))
(check-same (alist->hash-table entries) (alist->hash-table (reverse entries)))
(check-different (alist->hash-table '((a . 1))) (alist->hash-table '((a . 2))))
(check-different (alist->hash-table '((a . 1))) (alist->hash-table '((b . 1))))
(let ((table (alist->hash-table entries eq?)))
  (hash-table-set! table 'self table)
  (check-same table (thaw table)))

;; Nested tables whose keys all have one hash, inserted in opposite orders.
(define (make-nested-tables depth arrange leaf)
  (if (= depth 0)
      leaf
      (let ((table (make-hash-table eq?)))
        (for-each (lambda (value) (hash-table-set! table (list 'key) value))
                  (arrange (list depth (make-nested-tables (- depth 1) arrange leaf))))
        table)))
(check-true (equal? (make-nested-tables 7 values 'a) (make-nested-tables 7 reverse 'a)))
(check-true (not (equal? (make-nested-tables 7 values 'a) (make-nested-tables 7 reverse 'b))))
