;;; The usual case of `find-root`, in a form that the loop compiler can vectorize. It takes the same
;;; steps as Boost's toms748_solve in %find-root, to which it leaves every irregular search.

(define-syntax %divide-safely
  (syntax-rules ()
    ((_ numerator-expression denominator-expression default)
     (let ((numerator numerator-expression) (denominator denominator-expression))
       (if (and (or (< (abs denominator) 1e-30) (> (abs numerator) 1e30)) ; Avoids a boxed product.
                (< (abs denominator) 1.0)
                (<= (abs (* denominator 1.7976931348623157e308)) (abs numerator)))
           default
           (/ numerator denominator))))))

;;; In these procedures, the bracket is [a, b], d and e are its latest former bounds, and fx is the
;;; function's value at x.

(define (%interpolate-secant a b fa fb)
  (let ((c (- a (* (/ fa (- fb fa)) (- b a)))) (margin 1.1102230246251565e-15))
    (if (or (<= c (+ a (* (abs a) margin))) (>= c (- b (* (abs b) margin)))) (* (+ a b) 0.5) c)))

(define (%interpolate-quadratic a b d fa fb fd takes-third-step?)
  (let* ((slope (%divide-safely (- fb fa) (- b a) 1.7976931348623157e308))
         (curvature (%divide-safely (- (%divide-safely (- fd fb) (- d b) 1.7976931348623157e308)
                                       slope)
                                    (- d a)
                                    0.0)))
    (define-syntax take-newton-step
      (syntax-rules ()
        ((_ start)
         (let ((c start))
           (- c (%divide-safely (+ fa (* (+ slope (* curvature (- c b))) (- c a)))
                                (+ slope (* curvature (- (* 2.0 c) a b)))
                                (- (+ 1.0 c) a)))))))
    (let* ((start (if (if (< fa 0.0) (< curvature 0.0) (> curvature 0.0)) a b))
           (second (take-newton-step (take-newton-step start)))
           (c (if takes-third-step? (take-newton-step second) second)))
      (if (or (= curvature 0.0) (<= c a) (>= c b)) (%interpolate-secant a b fa fb) c))))

(define (%interpolate-cubic a b d e fa fb fd fe)
  (let* ((q11 (/ (* (- d e) fd) (- fe fd)))
         (q21 (/ (* (- b d) fb) (- fd fb)))
         (q31 (/ (* (- a b) fa) (- fb fa)))
         (d21 (/ (* (- b d) fd) (- fd fb)))
         (d31 (/ (* (- a b) fb) (- fb fa)))
         (q22 (/ (* (- d21 q11) fb) (- fe fb)))
         (q32 (/ (* (- d31 q21) fa) (- fd fa)))
         (d32 (/ (* (- d31 q21) fd) (- fd fa))))
    (+ q31 q32 (/ (* (- d32 q22) fa) (- fe fa)) a)))

;;; The phases are: 0 secant, 1 quadratic, 2 and 3 cubic, 4 secant of double length, 5 bisection.
(define (%choose-root-argument phase a b d e fa fb fd fe)
  (cond ((<= phase 3)
         (let* ((is-cubic (and (> phase 1)
                               (>= (min (abs (- fa fb)) (abs (- fa fd)) (abs (- fa fe))
                                        (abs (- fb fd)) (abs (- fb fe)) (abs (- fd fe)))
                                   7.120236347223045e-307)))
                (c (if is-cubic (%interpolate-cubic a b d e fa fb fd fe) a)))
           (if (or (<= c a) (>= c b))
               (%interpolate-quadratic a b d fa fb fd (or is-cubic (= phase 3)))
               c)))
        (else
         (let* ((is-left-closer (< (abs fa) (abs fb)))
                (u (if is-left-closer a b))
                (c (- u (* 2.0 (/ (if is-left-closer fa fb) (- fb fa)) (- b a))))
                (half-width (* (- b a) 0.5)))
           (if (or (= phase 5) (> (abs (- c u)) half-width)) (+ a half-width) c)))))

(define (%avoid-bounds c a b)
  (let* ((margin 4.440892098500626e-16)
         (low (+ a (* (abs a) margin)))
         (high (- b (* (abs b) margin))))
    (cond ((< (- b a) (* 2.0 margin a)) (+ a (* (- b a) 0.5)))
          ((<= c low) low)
          ((>= c high) high)
          (else c))))

(define (%has-converged? a b tolerance)
  (<= (- b a) (max tolerance (* 8.881784197001252e-16 (abs a)) 2.2250738585072014e-308)))

;;; Whether a magnitude at the converged bracket [a, b] is large against any that is far from it.
(define (%may-be-pole? a b fa fb samples)
  (let ((distance (* 1e6 (- b a))) (peak (max (abs fa) (abs fb))))
    (let loop ((samples samples))
      (and (pair? samples)
           (or (and (> (abs (- (caar samples) a)) distance) (> peak (* 32.0 (abs (cdar samples)))))
               (loop (cdr samples)))))))

(define (%replay-root-search evaluate-function lower upper tolerance results)
  (let ((step (%find-root lower upper tolerance results)))
    (if (pair? step)
        (car step)
        (%replay-root-search evaluate-function lower upper tolerance
                             (f64vector-append results (f64vector (evaluate-function step)))))))

;;; Returns the root. `results` has the arguments of %find-root, and `result` is the function's value
;;; at the argument that it returned.
(define (%continue-root-search evaluate-function lower upper tolerance results result)
  (let* ((f-lower (f64vector-ref results 0))
         (f-upper (f64vector-ref results 1))
         (is-plain (and (%plain-float? lower) (%plain-float? upper)
                        (%plain-float? tolerance) (%plain-float? f-lower) (%plain-float? f-upper)
                        (%plain-float? result) (not (%has-converged? lower upper tolerance))))
         (first (and is-plain
                     (%avoid-bounds (%interpolate-secant lower upper f-lower f-upper) lower upper))))
    (define (replay-samples samples)
      (%replay-root-search evaluate-function lower upper tolerance
                           (f64vector-append results (list->f64vector (map cdr (reverse samples))))))
    (if (and is-plain (< lower first upper))
        (let loop ((phase 0) (step-count 0) (a lower) (b upper) (c first) (e 0.0) (fa f-lower)
                   (fb f-upper) (fc result) (fe 0.0) (cycle-width 0.0) (earlier-samples '()))
          (let* ((samples (cons (cons c fc) earlier-samples))
                 (keeps-a (if (< fa 0.0) (> fc 0.0) (< fc 0.0)))
                 (d (if keeps-a b a))
                 (fd (if keeps-a fb fa))
                 (a (if keeps-a a c))
                 (fa (if keeps-a fa fc))
                 (b (if keeps-a c b))
                 (fb (if keeps-a fc fb))
                 (phase (if (or (= phase 5) (and (= phase 4) (< (- b a) (* 0.5 cycle-width))))
                            2
                            (+ phase 1))))
            (cond ((= fc 0.0) c)
                  ((%has-converged? a b tolerance)
                   (if (and (%has-converged? a b 0.0)
                            (<= (min (abs fa) (abs fb)) (max (abs f-lower) (abs f-upper)))
                            (<= (max (abs fa) (abs fb)) (* 32.0 (min (abs f-lower) (abs f-upper))))
                            (not (%may-be-pole? a b fa fb samples)))
                       (if (< (abs fb) (abs fa)) b a)
                       (replay-samples samples)))
                  (else
                   (let ((c (%avoid-bounds (%choose-root-argument phase a b d e fa fb fd fe) a b)))
                     (if (and (< a c b) (< step-count 9000))
                         (let ((fc (evaluate-function c)))
                           (if (%plain-float? fc)
                               (loop phase (+ step-count 1) a b c (if (= phase 3) e d) fa fb fc
                                     (if (= phase 3) fe fd) (if (= phase 2) (- b a) cycle-width)
                                     samples)
                               (replay-samples (cons (cons c fc) samples))))
                         (replay-samples samples)))))))
        (replay-samples (list (cons first result))))))
