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
