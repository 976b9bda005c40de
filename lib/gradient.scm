;;; Automatic differentiation; see src/builtins/gradient.

;; Returns two values: the real number `(procedure point)`, and its derivatives in the shape of
;; `point`, which is a float, or a list, vector or f64vector of floats, nested to any depth.
(define (gradient procedure point)
  (%check-procedure 'gradient procedure)
  (let ((identity (list #f)))
    (dynamic-wind
     (lambda () #f)
     (lambda ()
       (let* ((inputs-and-shape (%begin-gradient identity point))
              (result (procedure (car inputs-and-shape))))
         (let sweep () (or (%finish-gradient identity result (cdr inputs-and-shape)) (sweep)))))
     (lambda () (%end-gradient identity #f)))))
