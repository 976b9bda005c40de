;; DATA4: a put of a record that 0.2.0 has stored restores a dropped dataset that had an `equal?`
;; new one. The control omits the drop.
;; case: severity=3
(define-syntax define-instrument
  (syntax-rules ()
    ((_ constructor)
     (define-record-type instrument (constructor notional) #f (notional get-notional)))))
(define-instrument make-swap)

;; (serialize (make-swap 10)) from version 0.2.0 (2491d04).
(define record-bytes
  #u8(65 76 65 84 69 86 65 76 1 2 21 0 10 105 110 115 116 114 117 109 101 110 116 8 110 111 116 105
      111 110 97 108 6 0 1 2 2 21 0 16 20 0 21 1))
(define swaps (list (make-swap 10) (deserialize record-bytes)))
(define (try-put swap)
  (guard (raised ((dataset-error? raised) 'refused)) (dataset-put! 'swap swap) 'stored))
(dataset-put! 'swap (car swaps))
(unless (get-environment-variable "CASE_CONTROL") (dataset-drop! 'swap))
(define actual (list (apply equal? swaps) (try-put (cadr swaps))))
(format #t "expected: (#t stored)~%actual: ~s~%" actual)
(exit (equal? actual '(#t stored)))
