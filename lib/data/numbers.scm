;;; Numeric procedures that need no primitive.

;; Returns the rational in [`low`, `high`] with the least denominator. Requires 0 < `low` <= `high`.
(define (%find-simplest-rational low high)
  (let ((whole (floor low)))
    (cond ((= whole low) whole)
          ((< whole (floor high)) (+ whole 1))
          (else (+ whole (/ (%find-simplest-rational (/ (- high whole)) (/ (- low whole)))))))))

;; Returns the simplest rational number that differs from `number` by at most `tolerance`.
(define (rationalize number tolerance)
  (cond ((and (exact? number) (exact? tolerance))
         (let ((low (- number (abs tolerance))) (high (+ number (abs tolerance))))
           (cond ((positive? low) (%find-simplest-rational low high))
                 ((negative? high) (- (%find-simplest-rational (- high) (- low))))
                 (else 0))))
        ((not (finite? tolerance)) (if (and (finite? number) (infinite? tolerance)) 0.0 +nan.0))
        ((finite? number) (inexact (rationalize (exact number) (exact tolerance))))
        (else number)))
