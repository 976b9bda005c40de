;; A `$` pattern matches a record that 0.2.0 has stored, whose type is named by a macro, and the
;; pattern of a stored procedure matches a new record. The control serializes with this version.
;; case: severity=1
(define-syntax define-instrument
  (syntax-rules ()
    ((_ constructor predicate get-exposure)
     (begin
       (define-record-type instrument (constructor notional) predicate (notional get-notional))
       (define (get-exposure position)
         (match position (($ instrument notional) notional) (_ 0)))))))
(define-instrument make-swap swap? get-exposure)

;; (serialize (make-swap 10)) and (serialize get-exposure), from version 0.2.0 (2491d04).
(define record-bytes
  #u8(65 76 65 84 69 86 65 76 1 2 21 0 10 105 110 115 116 114 117 109 101 110 116 8 110 111 116 105
      111 110 97 108 6 0 1 2 2 21 0 16 20 0 21 1))
(define procedure-bytes
  #u8(65 76 65 84 69 86 65 76 1 2 21 0 10 105 110 115 116 114 117 109 101 110 116 8 110 111 116 105
      111 110 97 108 1 5 109 46 115 99 109 1 12 103 101 116 45 101 120 112 111 115 117 114 101 1 10
      105 110 115 116 114 117 109 101 110 116 3 8 37 114 101 99 111 114 100 63 1 4 77 111 118 101 1
      10 76 111 97 100 71 108 111 98 97 108 1 11 67 97 108 108 66 117 105 108 116 105 110 1 11 74
      117 109 112 73 102 70 97 108 115 101 1 9 82 101 99 111 114 100 82 101 102 1 6 82 101 116 117
      114 110 1 11 76 111 97 100 73 110 116 101 103 101 114 4 1 5 0 0 0 8 5 4 2 0 6 6 0 0 7 8 4 4 8
      8 0 4 9 4 2 0 10 4 0 0 11 4 0 0 10 4 0 0 8 7 7 7 7 7 7 6 6 1 21 4 1 21 3 0 0 21 2 21 1 6 1 2
      19 2 20 1 21 12 22 21 12 21 0 0 21 13))
(define (load-value bytes value)
  (deserialize (if (get-environment-variable "CASE_CONTROL") (serialize value) bytes)))
(define stored-swap (load-value record-bytes (make-swap 10)))
(define stored-procedure (load-value procedure-bytes get-exposure))

(define-instrument make-bond bond? get-bond-exposure)

;; The loop is long enough for native code and the vectorizer.
(define (sum-exposures procedure)
  (let* ((kinds (vector stored-swap (make-swap 200) (make-bond 3000) 'cash))
         (positions (make-vector 400000)))
    (do ((index 0 (+ index 1))) ((= index 400000))
      (vector-set! positions index (vector-ref kinds (modulo index 4))))
    (do ((index 0 (+ index 1))
         (sum 0 (+ sum (procedure (vector-ref positions index)))))
        ((= index 400000) (/ sum 100000)))))

(define expected
  (append '(#t #t 10 10)
          (if (get-environment-variable "CASE_CONTROL") '(210 3000 210) '(210 3010 3210))))
(define actual
  (list (swap? stored-swap)
        (equal? stored-swap (make-swap 10))
        (get-exposure stored-swap)
        (stored-procedure (make-swap 10))
        (sum-exposures get-exposure)
        (sum-exposures get-bond-exposure)
        (sum-exposures stored-procedure)))
(format #t "expected: ~s~%actual: ~s~%" expected actual)
(exit (equal? actual expected))
