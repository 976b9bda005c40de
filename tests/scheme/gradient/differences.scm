;; Compares `gradient` with finite differences.

;; Returns a copy of `point` with (procedure float index) for each float.
(define (map-point procedure point)
  (define index -1)
  (let copy ((part point))
    (cond ((list? part) (map copy part))
          ((vector? part) (vector-map copy part))
          ((f64vector? part) (f64vector-map copy part))
          (else (set! index (+ index 1)) (procedure part index)))))

;; Returns the leaves of nested lists, vectors and f64vectors.
(define (list-leaves value)
  (cond ((pair? value) (append (list-leaves (car value)) (list-leaves (cdr value))))
        ((null? value) '())
        ((vector? value) (list-leaves (vector->list value)))
        ((f64vector? value) (f64vector->list value))
        (else (list value))))

;; A sum in which each float of `value` has a weight of its own.
(define (compute-weighted-sum value)
  (let ((floats (filter (lambda (leaf) (and (real? leaf) (inexact? leaf))) (list-leaves value))))
    (fold (lambda (number index sum) (+ sum (* number (cos (+ index 0.5)))))
          0.0 floats (iota (length floats)))))

;; Returns the central difference of `procedure` for float number `target` of `point`.
(define (estimate-derivative procedure point target step)
  (define (evaluate-shifted shift)
    (procedure (map-point (lambda (x index) (if (= index target) (+ x shift) x)) point)))
  (/ (- (evaluate-shifted step) (evaluate-shifted (- step))) (* 2 step)))

(define (close? actual expected tolerance)
  (<= (abs (- actual expected)) (* tolerance (+ 1 (abs expected)))))

;; Raises unless `gradient` gives the bits of a plain call, and the finite differences in the shape
;; of `point`. A jump may lie within one step, so either of two may agree.
(define (check-derivatives label procedure point)
  (let-values (((value derivatives) (gradient procedure (map-point (lambda (x index) x) point))))
    (define (clear-floats part) (map-point (lambda (x index) 0.0) part))
    (unless (and (eqv? value (procedure (map-point (lambda (x index) x) point)))
                 (equal? (clear-floats derivatives) (clear-floats point)))
      (error "wrong value or shape" label value derivatives))
    (map-point (lambda (derivative index)
                 (define (agrees? step)
                   (close? derivative (estimate-derivative procedure point index step) 2e-6))
                 (unless (or (agrees? 1e-5) (agrees? 3e-7))
                   (error "wrong derivative" label index derivative
                          (estimate-derivative procedure point index 1e-5)))
                 derivative)
               derivatives)))

;; Checks the weighted sum of `expression`, as a function of the variables.
(define-syntax check-gradient
  (syntax-rules ()
    ((_ ((variable value) ...) expression)
     (check-derivatives 'expression
                        (lambda (point)
                          (compute-weighted-sum (apply (lambda (variable ...) expression) point)))
                        (list value ...)))))

(define (compute-derivatives procedure point)
  (let-values (((value derivatives) (gradient procedure point))) derivatives))
