;; Measures how much longer 5,000 valuations take just after the whole pricer has been redefined.
;; Usage, from the repository root: alate run bench/compute/warm_up.scm

(load "../measurement.scm")

(define pricer-forms
  (call-with-input-file "bench/compute/programs/black_scholes.scm"
    (lambda (port) (unfold eof-object? values (lambda (form) (read port)) (read port)))))

;; Changes each inexact constant slightly, so that the code is new to the node.
(define (perturb-constants form version)
  (cond ((pair? form)
         (cons (perturb-constants (car form) version) (perturb-constants (cdr form) version)))
        ((and (number? form) (inexact? form)) (+ form (* version 1e-9)))
        (else form)))

(define (measure-warm-up version)
  (let ((kernel (eval `(begin ,@(perturb-constants pricer-forms version) run-kernel)
                      (interaction-environment))))
    (let*-values (((cold-time cold-result) (time-thunk (lambda () (kernel 5))))
                  ((warm-time warm-result) (time-thunk (lambda () (kernel 5)))))
      (unless (eqv? cold-result warm-result) (error "the results differ" cold-result warm-result))
      (exact (round (* 1e6 (- cold-time warm-time)))))))

(let ((times (map measure-warm-up (iota 500))))
  (display (format "extra microseconds: first ~a, p50 ~a, p99 ~a~%"
                   (car times) (quantile times 0.5) (round (quantile times 0.99)))))
