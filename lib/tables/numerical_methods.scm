;;; Root finding and interpolation.

(define (%finite-number? value) (and (real? value) (finite? (inexact value))))

;; Returns `sequence` as an f64vector. Raises unless each element is a finite number.
(define (%pack-finite-numbers caller sequence)
  (let* ((elements (%sequence->vector caller sequence))
         (index (vector-skip %finite-number? elements)))
    (when index
      (%raise-argument-error caller
                             (%format "a finite number at index ~a" (list index))
                             (vector-ref elements index)))
    (if (f64vector? sequence) sequence (vector->f64vector elements))))

;; Returns a float between `lower` and `upper` at which `function` is zero or changes sign, within
;; `tolerance` or a few units in the last place. Raises unless the signs at the bounds differ.
(define (find-root function lower upper #!optional (tolerance 0.0))
  (define (evaluate-function argument)
    (let ((result (function argument)))
      (unless (%finite-number? result)
        (%raise-argument-error 'find-root (%format "a finite result at ~a" (list argument)) result))
      (inexact result)))
  (%check-procedure 'find-root function)
  (unless (and (real? lower) (real? upper) (< lower upper) (%finite-number? (- upper lower)))
    (%raise-argument-error 'find-root "finite bounds with lower < upper" (list lower upper)))
  (unless (and (%finite-number? tolerance) (>= tolerance 0))
    (%raise-argument-error 'find-root "a non-negative tolerance" tolerance))
  (let* ((lower (inexact lower))
         (upper (inexact upper))
         (lower-result (evaluate-function lower))
         (upper-result (evaluate-function upper)))
    (unless (<= (min lower-result upper-result) 0 (max lower-result upper-result))
      (error (%format "find-root: [~a, ~a] does not bracket a root; the results at the bounds are"
                      (list lower upper))
             lower-result
             upper-result))
    (let loop ((results (f64vector lower-result upper-result)))
      (let ((step (%find-root lower upper (inexact tolerance) results)))
        (if (pair? step)
            (car step)
            (loop (f64vector-append results (f64vector (evaluate-function step)))))))))

;; Returns the value at `x`, a number or a sequence of numbers, of the curve through the points
;; `xs` and `ys`. `method` is linear, or cubic for a natural cubic spline. Raises unless `xs` is
;; strictly increasing and `x` is within its range.
(define (interpolate xs ys x #!optional (method 'linear))
  (unless (memq method '(linear cubic))
    (%raise-argument-error 'interpolate "the method linear or cubic" method))
  (let ((results (%interpolate (%pack-finite-numbers 'interpolate xs)
                               (%pack-finite-numbers 'interpolate ys)
                               (%pack-finite-numbers 'interpolate (if (number? x) (vector x) x))
                               (eq? method 'cubic))))
    (if (number? x) (f64vector-ref results 0) (%convert-row-like x results))))
