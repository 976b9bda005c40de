(load "tests/scheme/check.scm")

;; A permutation of [0, size), because 7919 is prime and does not divide `size`.
(define (make-permutation size)
  (list-tabulate size (lambda (index) (modulo (* index 7919) size))))

(for-each (lambda (size)
            (let ((numbers (make-permutation size)))
              (check-equal (sort numbers <) (iota size))
              (check-equal (sort (map inexact numbers) >) (reverse (iota size 0.0)))
              (check-equal (sort numbers (lambda (left right) (< left right))) (iota size))))
          '(0 1 2 9 100 70001))

;; Sorts are stable.
(define (parity<? left right) (< (modulo left 2) (modulo right 2)))
(check-equal (list-sort parity<? (iota 100)) (append (iota 50 0 2) (iota 50 1 2)))
(check-equal (sort '(1 0.0 1.0 -0.0 1/2 0) <) '(0.0 -0.0 0 1/2 1 1.0))
(check-equal (sort '(0.0 -0.0 1.0 0.0) >) '(1.0 0.0 -0.0 0.0))

(check-equal (sort #("b" "a") string<?) #("a" "b"))
(check-equal (sort (f64vector 2 -1e300 1) <) (f64vector -1e300 1 2))
(check-error-message (sort < '(2 1)) "as argument 1")
(let ((numbers (vector 9 3 2 1 0)))
  (vector-sort! < numbers 1 4)
  (check-equal numbers #(9 1 2 3 0))
  (check-equal (list (vector-sorted? < numbers) (vector-sorted? < numbers 1 4)) '(#f #t)))
(check-equal (list-merge parity<? '(2 1) '(4 3)) '(2 4 1 3))
(check-equal (vector-merge < #(9 1 4) #(2 3 0) 1 3 0 2) #(1 2 3 4))
(check-equal (vector-delete-neighbor-dups = #(1 1 2 2 1)) #(1 2 1))
(check-equal (list (vector-find-median < #(4 1 3 2) #f) (vector-select! < (vector 7 5 6) 1))
             '(5/2 6))

;; With NaN, a result is in order or there is an error.
(define with-nan '(3.0 +nan.0 -5.0 2.0))
(for-each (lambda (thunk) (check-error-message (thunk) "NaN"))
          (list (lambda () (sort with-nan <))
                (lambda () (sort (list->f64vector with-nan) >=))
                (lambda ()
                  (sort! (list->vector with-nan) (lambda (left right) (not (> left right)))))
                (lambda () (list-merge < '(1.0 +nan.0 5.0) '(2.0)))
                (lambda () (vector-find-median < (list->vector with-nan) #f))
                (lambda () (vector-select! < (list->vector with-nan) 1))))
(check-equal (list-sorted? < '(3.0 +nan.0 1.0)) #f)
(check-equal (sort with-nan
                   (lambda (left right) (if (nan? right) (not (nan? left)) (< left right))))
             '(-5.0 2.0 3.0 +nan.0))
(check-equal (sort '(2 1 2 0) <=) '(0 1 2 2))
(let ((rng (make-rng 1)))
  (do ((trial 0 (+ trial 1))) ((= trial 2000))
    (let* ((nan-probability (rng-uniform! rng))
           (rows (list-tabulate (rng-integer! rng 40)
                                (lambda (index)
                                  (list (if (< (rng-uniform! rng) nan-probability)
                                            +nan.0
                                            (rng-integer! rng 10))))))
           (sorted (guard (raised ((string-contains (error-object-message raised) "NaN") #f))
                     (sort rows (lambda (left right) (< (car left) (car right)))))))
      (check-true (if sorted
                      (apply <= -1 -1 (remove nan? (map car sorted)))
                      (any nan? (map car rows)))))))

;; Distinct keys that are far apart, in a field of each element or computed from it.
(for-each (lambda (size)
            (let ((rows (make-vector size '(row +nan.0))))
              (vector-set! rows 3 '(row 2.0))
              (vector-set! rows (- size 41) '(row 1.0))
              (check-error-message (sort rows (lambda (left right) (< (cadr left) (cadr right))))
                                   "NaN")))
          '(100 129 20000))
(let ((get-key (lambda (index) (if (= (modulo index 50) 7) (- index) +nan.0))))
  (check-error-message (sort (iota 5000) (lambda (left right) (< (get-key left) (get-key right))))
                       "NaN"))
(check-equal (sort (iota 300) (lambda (left right) #f)) (iota 300))

;; Only two computed keys are not NaN, for each way to compare numbers.
(for-each
 (lambda (size)
   (let ((keys (make-f64vector size +nan.0)))
     (f64vector-set! keys 3 2.0)
     (f64vector-set! keys (- size 41) 1.0)
     (for-each (lambda (less?)
                 (check-error-message (sort (iota size)
                                            (lambda (left right)
                                              (less? (f64vector-ref keys left)
                                                     (f64vector-ref keys right))))
                                      "NaN"))
               (list <
                     (lambda (left right) (< left right))
                     (lambda (left right) (negative? (- left right)))
                     (lambda (left right) (and (not (eqv? left right)) (<= left right)))))))
 '(129 2048 2049 50000))

;; The same for a second key, in rows that the first key orders.
(let ((rows (vector-tabulate (lambda (index) (cons (quotient index 5000) +nan.0)) 10000)))
  (vector-set! rows 6000 '(1 . 2.0))
  (vector-set! rows 9000 '(1 . 1.0))
  (check-error-message (sort rows
                             (lambda (left right)
                               (if (= (car left) (car right))
                                   (< (cdr left) (cdr right))
                                   (< (car left) (car right)))))
                       "NaN"))

;; Tied keys, and NaNs that the comparison orders, are no error.
(let ((nans (make-list 5000 +nan.0)))
  (check-equal (sort (iota 5000) (lambda (left right) (< (* 0.0 left) (* 0.0 right)))) (iota 5000))
  (check-equal (sort (append nans '(2.0 1.0))
                     (lambda (left right) (or (< left right) (and (nan? right) (not (nan? left))))))
               (append '(1.0 2.0) nans)))

;; Floats by `<` take a vectorized path, which long sequences enter in several steps.
(let* ((generator (make-rng 2))
       (numbers (f64vector-tabulate (lambda (index) (rng-normal! generator)) 300000))
       (expected (sort numbers (lambda (left right) (< left right)))))
  (check-equal (sort numbers <) expected)
  (check-equal (sort (f64vector->vector numbers) <) (f64vector->vector expected)))
(check-equal (sort (f64vector 0.0 1e300 -0.0 -inf.0) <) (f64vector -inf.0 0.0 -0.0 1e300))
