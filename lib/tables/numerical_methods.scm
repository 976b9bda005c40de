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
            (let* ((search (vector results (evaluate-function step))) ; The layout of stored frames.
                   (results (vector-ref search 0))
                   (result (vector-ref search 1)))
              (if (= (f64vector-length results) 2)
                  (%continue-root-search evaluate-function lower upper (inexact tolerance) results
                                         result)
                  (loop (f64vector-append results (f64vector result))))))))))

;;; Returns `y` with the same bits, given that `offset` is zero. `gradient` sees `slope` * `offset`.
(define-syntax %add-zero-term
  (syntax-rules ()
    ((_ y offset slope)
     (let ((term (* offset slope)))
       (if (= term 0.0) (- y (- 0.0 term)) y)))))

;;; Returns the value at the float `x` of a result of %pack-curve. The search takes the same steps
;;; for each `x`, so the lanes of a vectorized caller stay together.
(define (%evaluate-curve curve x cubic?)
  (let* ((size (quotient (f64vector-length curve) 3))
         (first-x (f64vector-ref curve 0))
         (last-x (f64vector-ref curve (- size 1))))
    (unless (<= first-x x last-x)
      (error (%format "interpolate: ~a is outside the range of xs, [~a, ~a]"
                      (list x first-x last-x))))
    (let search ((index 0) (left-x first-x) (count (- size 1)))
      (if (> count 1)
          (let* ((half (quotient count 2)) (middle-x (f64vector-ref curve (+ index half))))
            (search (if (<= middle-x x) (+ index half) index)
                    (if (<= middle-x x) middle-x left-x)
                    (- count half)))
          (let* ((left-y (f64vector-ref curve (+ index size)))
                 (right-y (f64vector-ref curve (+ index size 1)))
                 (width (- (f64vector-ref curve (+ index 1)) left-x))
                 (offset (- x left-x))
                 (slope (/ (- right-y left-y) width))
                 (linear-y (+ (* slope offset) left-y))
                 (y (if cubic?
                        (- linear-y
                           (* (/ (* offset (- width offset)) (* 6.0 width))
                              (+ (* (- (* 2.0 width) offset)
                                    (f64vector-ref curve (+ index size size)))
                                 (* (+ width offset) (f64vector-ref curve (+ index size size 1))))))
                        linear-y)))
            (define-syntax evaluate-at-knot
              (syntax-rules ()
                ((_ knot-x knot-y left-weight right-weight)
                 (%add-zero-term
                  knot-y (- x knot-x)
                  (if cubic?
                      (+ slope
                         (* width (+ (* left-weight (f64vector-ref curve (+ index size size)))
                                     (* right-weight (f64vector-ref curve (+ index size size 1))))))
                      slope)))))
            (cond ((= x left-x) (evaluate-at-knot left-x left-y (/ -1.0 3.0) (/ -1.0 6.0)))
                  ((= x last-x) (evaluate-at-knot last-x right-y (/ 1.0 6.0) (/ 1.0 3.0)))
                  ((and (finite? y) (finite? width)) y)
                  (else (error (%format "interpolate: a float overflows at ~a" (list x))))))))))

;;; Returns the interpolated value at each element of the f64vector `points`.
(define (%interpolate xs ys points cubic?)
  (let ((curve (%pack-curve xs ys cubic?)))
    (f64vector-map (lambda (point) (%evaluate-curve curve point cubic?)) points)))

;;; Returns `sequence`, without reading its elements.
(define (%check-sequence-type caller sequence)
  (if (or (f64vector? sequence) (pair? sequence)) sequence (%sequence->vector caller sequence)))

;;; Returns `points` if it is a finite float, and otherwise as an f64vector.
(define (%check-points caller points)
  (cond ((not (number? points)) (%pack-finite-numbers caller points))
        ((finite? points) points)
        (else (%raise-argument-error caller "a finite number" points))))

;; Returns the value at `x`, a number or a sequence of numbers, of the curve through the points
;; `xs` and `ys`. `method` is linear, or cubic for a natural cubic spline. Raises unless `xs` is
;; strictly increasing and `x` is within its range.
(define (interpolate xs ys x #!optional (method 'linear))
  (unless (memq method '(linear cubic))
    (%raise-argument-error 'interpolate "the method linear or cubic" method))
  (let ((results (let* ((xs (%check-sequence-type 'interpolate xs))
                        (ys (%check-sequence-type 'interpolate ys))
                        (points (%check-points 'interpolate (if (number? x) (inexact x) x)))
                        (cubic? (eq? method 'cubic)))
                   (if (number? points)
                       (%evaluate-curve (%pack-curve xs ys cubic?) points cubic?)
                       (%interpolate xs ys points cubic?)))))
    (if (number? x) results (%convert-row-like x results))))
