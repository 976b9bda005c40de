;; Usage: alate run --threads 1 driver.scm -- KERNEL_FILE REPEAT_COUNT [INPUT_FILE]
;; Differentiates a weighted sum of the results of an unchanged kernel of bench/pricing. The inputs are the
;; floats in its definitions of data, the result of each `draw-uniform`, and each number of INPUT_FILE.
;; Prints the minimum CPU seconds of a valuation and of a gradient, without the kernel's
;; definitions, and the relative error of the gradient against a central difference.

(define (read-forms path)
  (call-with-input-file path
    (lambda (port)
      (let loop ((form (read port)))
        (if (eof-object? form) '() (cons form (loop (read port))))))))

(define forms (read-forms (cadr (command-line))))
(define repeat-count (string->number (caddr (command-line))))
(define rows (if (null? (cdddr (command-line))) '() (car (read-forms (cadddr (command-line))))))

;; Wraps each float literal of `expression` in a call of `scale-input`.
(define (mark-inputs expression)
  (cond ((and (real? expression) (inexact? expression)) `(scale-input ,expression))
        ((and (list? expression) (pair? expression)
              (not (memq (car expression) '(quote quasiquote))))
         (map mark-inputs expression))
        (else expression)))

(define (data-definition? form) (and (eq? (car form) 'define) (symbol? (cadr form))))

(define (get-cpu-seconds) (cdr (assq 'cpu-seconds (node-stats))))

;; Takes the inputs, and returns `run-kernel`.
(define make-kernel
  (eval `(lambda (draw-uniform input-rows scale-input)
           ,@(map (lambda (form) (if (data-definition? form) (mark-inputs form) form)) forms)
           run-kernel)
        (interaction-environment)))

;; The weights differ, because the plain sum of a distribution has no derivative.
(define (sum-results results)
  (let loop ((results (if (vector? results) (vector->list results) results)) (weight 1.0) (sum 0.0))
    (cond ((f64vector? results) (loop (f64vector->list results) weight sum))
          ((null? results) sum)
          (else (loop (cdr results) (+ weight 0.01) (+ sum (* weight (car results))))))))

(define definition-seconds (box 0))

;; Each input is scaled by a factor of its own, unless there are more inputs than factors.
(define (value-kernel factors)
  (let* ((start (get-cpu-seconds))
         (position 0)
         (scale-input (lambda (input)
                        (set! position (remainder (+ position 1) (vector-length factors)))
                        (* input (vector-ref factors position))))
         (run-kernel
          (make-kernel
           (lambda (seed index low high)
             (let ((residue (remainder (* (+ index (* 7919 seed)) (+ index seed 104729) 48271)
                                       1000003)))
               (* (+ low (* (- high low) (/ (+ residue 0.5) 1000003)))
                  (vector-ref factors (remainder (+ seed index) (vector-length factors))))))
           (map (lambda (row) (map scale-input row)) rows)
           scale-input)))
    (set-box! definition-seconds (- (get-cpu-seconds) start))
    (sum-results (run-kernel))))

(define (make-factors factor) (make-vector 1000 factor))

(define (measure-minimum thunk)
  (apply min (map (lambda (repetition)
                    (let ((start (get-cpu-seconds)))
                      (thunk)
                      (- (get-cpu-seconds) start (unbox definition-seconds))))
                  (iota repeat-count))))

(define (differentiate-kernel)
  (let-values (((value derivatives) (gradient value-kernel (make-factors 1.0))))
    (unless (eqv? value plain-value) (error "the value differs from a plain call" value))
    (vector-fold + 0.0 derivatives)))

(define plain-value (value-kernel (make-factors 1.0)))

(define valuation-seconds (measure-minimum (lambda () (value-kernel (make-factors 1.0)))))
(define gradient-seconds (measure-minimum differentiate-kernel))
(define difference
  (/ (- (value-kernel (make-factors (+ 1 1e-8))) (value-kernel (make-factors (- 1 1e-8)))) 2e-8))

(for-each (lambda (number) (write number) (newline))
          (list valuation-seconds gradient-seconds
                (/ (abs (- (differentiate-kernel) difference)) (max (abs difference) 1e-300))))
