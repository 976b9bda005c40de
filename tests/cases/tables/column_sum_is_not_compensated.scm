;; Sums are compensated. `column-sum` loses the 1.0 that `mean` keeps.
;; The control multiplies the mean by the length.
;; case: severity=3
(define numbers #(1e16 1.0 -1e16 0.0))
(define actual
  (if (get-environment-variable "CASE_CONTROL") (* 4 (mean numbers)) (column-sum numbers)))
(format #t "expected: 1.0~%actual: ~s~%" actual)
(exit (eqv? actual 1.0))
