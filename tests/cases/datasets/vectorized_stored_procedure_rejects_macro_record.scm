;; A procedure that 0.2.0 has stored recognizes the new records of a type that a macro names, also
;; if its loop was vectorized before this node saw that type. The control defines the type first.
;; case: severity=1
(define type-definition
  '(begin
     (define-syntax define-instrument
       (syntax-rules ()
         ((_ constructor predicate accessor)
          (define-record-type instrument (constructor notional) predicate (notional accessor)))))
     (define-instrument make-swap swap? swap-notional)))
(define (make-new-swap)
  (eval type-definition (interaction-environment))
  (eval '(make-swap 1.0) (interaction-environment)))

;; (serialize (cons (make-swap 1.0) sum-exposures)) from version 0.2.0 (2491d04), after that and
;;   (define (sum-exposures book)
;;     (do ((index 0 (+ index 1))
;;          (sum 0.0 (let ((position (vector-ref book index)))
;;                     (+ sum (if (swap? position) (exp (log (swap-notional position))) 0.0)))))
;;         ((= index (vector-length book)) sum)))
(define stored-bytes
  #u8(65 76 65 84 69 86 65 76 1 2 21 0 10 105 110 115 116 114 117 109 101 110 116 8 110 111 116 105
      111 110 97 108 1 13 115 119 97 112 45 110 111 116 105 111 110 97 108 3 24 37 114 97 105 115
      101 45 114 101 99 111 114 100 45 116 121 112 101 45 101 114 114 111 114 1 8 73 115 82 101 99
      111 114 100 1 11 74 117 109 112 73 102 70 97 108 115 101 1 9 82 101 99 111 114 100 82 101 102
      1 6 82 101 116 117 114 110 1 12 76 111 97 100 67 111 110 115 116 97 110 116 1 4 77 111 118 101
      1 11 67 97 108 108 66 117 105 108 116 105 110 4 1 6 0 0 0 9 3 4 2 0 4 4 0 4 5 4 2 0 6 4 0 0 7
      4 0 4 7 6 0 0 8 8 2 0 9 10 4 134 4 6 10 0 0 0 3 21 0 21 2 21 1 0 0 0 21 1 0 6 1 1 19 2 21 10 0
      1 5 115 119 97 112 63 4 1 3 0 0 0 2 3 4 2 0 6 4 0 0 0 1 21 0 0 0 0 21 12 0 6 1 1 19 2 21 13 0
      1 5 109 46 115 99 109 1 13 115 117 109 45 101 120 112 111 115 117 114 101 115 3 3 108 111 103
      3 3 101 120 112 1 11 76 111 97 100 73 110 116 101 103 101 114 1 4 76 111 111 112 1 12 86 101
      99 116 111 114 76 101 110 103 116 104 1 11 78 117 109 98 101 114 69 113 117 97 108 1 10 65 100
      100 73 110 116 101 103 101 114 1 9 86 101 99 116 111 114 82 101 102 1 10 76 111 97 100 71 108
      111 98 97 108 1 4 67 97 108 108 1 4 74 117 109 112 1 3 65 100 100 4 1 10 0 0 0 23 19 4 0 0 7 6
      0 0 20 0 0 0 21 8 2 0 22 10 4 8 4 10 0 2 6 6 0 0 23 8 4 2 24 10 2 4 25 16 0 0 8 18 10 0 26 12
      16 2 4 12 0 12 25 16 0 2 8 18 10 0 26 12 16 2 9 12 12 130 8 9 12 12 130 4 27 0 0 2 7 12 0 0 28
      6 6 12 8 4 8 0 27 0 0 41 23 7 8 7 10 10 10 10 7 8 9 9 9 9 9 9 9 9 9 9 9 9 7 7 3 17 0 0 0 0 0 0
      0 0 21 18 21 17 2 21 12 21 1 0 0 21 16 21 15 6 1 2 19 2 20 2 21 29 22 21 29 21 14 21 11 6 0 2
      0 2 2 22 21 30 21 0 17 0 0 0 0 0 0 240 63 0 21 32))
(define stored-swap (car (deserialize stored-bytes)))
(define sum-exposures (cdr (deserialize stored-bytes)))
(define-record-type bond (make-bond notional) #f (notional bond-notional))
(define (make-book swap)
  (vector-tabulate (lambda (index) (if (odd? index) swap (make-bond 1.0))) 200000))

(when (get-environment-variable "CASE_CONTROL") (make-new-swap))
(define stored-book (make-book stored-swap))
(define stored-sum (last (map (lambda (_) (sum-exposures stored-book)) (iota 50))))
(define actual (list stored-sum (sum-exposures (make-book (make-new-swap)))))
(format #t "expected: (100000.0 100000.0)~%actual: ~s~%" actual)
(exit (equal? actual '(100000.0 100000.0)))
