;;; (scheme complex), for real numbers only.

(define (%require-number caller value)
  (if (number? value) value (%raise-argument-error caller "a number" value)))

;; Returns `number`, because every number is real.
(define (real-part number) (%require-number 'real-part number))

;; Returns 0, because every number is real.
(define (imag-part number) (%require-number 'imag-part number) 0)

;; Returns the absolute value of `number`.
(define (magnitude number) (abs number))

;; Returns pi if `number` is negative, and otherwise 0.
(define (angle number) (if (negative? number) (acos -1) 0))

;; Returns `real`. Raises unless `imaginary` is zero.
(define (make-rectangular real imaginary)
  (if (zero? imaginary)
      (real-part real)
      (error "complex numbers are not supported:" real imaginary)))

;; Returns `radius`. Raises unless `angle` is zero.
(define (make-polar radius angle) (make-rectangular radius angle))
