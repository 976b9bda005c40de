;; A procedure that 0.2.0 has stored recognizes a new record of a type that a macro names.
;; The control serializes the same procedure with this version.
;; case: severity=1
(define-syntax define-instrument
  (syntax-rules ()
    ((_ constructor predicate accessor)
     (define-record-type instrument (constructor notional) predicate (notional accessor)))))
(define-instrument make-swap swap? swap-notional)
(define (get-exposure position) (if (swap? position) (swap-notional position) 0))

;; (serialize get-exposure) after the definitions above, from version 0.2.0 (2491d04).
(define stored-bytes
  #u8(65 76 65 84 69 86 65 76 1 1 13 115 119 97 112 45 110 111 116 105 111 110 97 108 3 24 37 114 97
      105 115 101 45 114 101 99 111 114 100 45 116 121 112 101 45 101 114 114 111 114 2 21 0 10 105
      110 115 116 114 117 109 101 110 116 8 110 111 116 105 111 110 97 108 1 8 73 115 82 101 99 111
      114 100 1 11 74 117 109 112 73 102 70 97 108 115 101 1 9 82 101 99 111 114 100 82 101 102 1 6
      82 101 116 117 114 110 1 12 76 111 97 100 67 111 110 115 116 97 110 116 1 4 77 111 118 101 1
      11 67 97 108 108 66 117 105 108 116 105 110 4 1 6 0 0 0 9 3 4 2 0 4 4 0 4 5 4 2 0 6 4 0 0 7 4
      0 4 7 6 0 0 8 8 2 0 9 10 4 134 4 6 10 0 0 0 3 21 2 21 1 21 0 0 0 0 21 0 0 6 1 1 19 2 21 10 0 1
      5 115 119 97 112 63 4 1 3 0 0 0 2 3 4 2 0 6 4 0 0 0 1 21 2 0 0 0 21 12 0 6 1 1 19 2 21 13 0 1
      5 109 46 115 99 109 1 12 103 101 116 45 101 120 112 111 115 117 114 101 1 10 76 111 97 100 71
      108 111 98 97 108 1 4 67 97 108 108 1 8 84 97 105 108 67 97 108 108 1 11 76 111 97 100 73 110
      116 101 103 101 114 4 1 6 0 0 0 9 17 8 0 0 8 10 2 0 18 4 8 2 4 4 0 6 17 4 0 2 8 6 2 0 19 0 4 2
      20 4 0 0 6 4 0 0 9 6 6 6 6 6 6 6 6 6 0 2 21 12 21 0 0 0 21 16 21 15 6 1 2 19 2 20 2 21 21 22
      21 21 21 14 21 11 0 21 22))
(define stored-procedure
  (deserialize (if (get-environment-variable "CASE_CONTROL") (serialize get-exposure) stored-bytes)))

;; The loop is long enough for native code, which first sees only other values.
(define (sum-exposures position)
  (do ((index 0 (+ index 1)) (sum 0 (+ sum (stored-procedure position)))) ((= index 100000) sum)))
(define-record-type bond (make-bond notional) #f (notional bond-notional))
(define actual (map sum-exposures (list (make-bond 5) (make-swap 10) 'cash)))
(format #t "expected: (0 1000000 0)~%actual: ~s~%" actual)
(exit (equal? actual '(0 1000000 0)))
