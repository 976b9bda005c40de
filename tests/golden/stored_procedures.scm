;;; store_1_22b6b8a9.tar.xz is a stopped store on which the user `ann` ran `fill-golden-store!`, and
;;; backup_1_22b6b8a9.tar.xz is its backup. The library has `double triple(double)`, for x86-64.

(load "tests/golden/stored_services.scm")
(load "tests/golden/stored_checkpoint.scm")

(define (price-product point) (* 2.0 (car point) (cadr point)))
(define (compute-greeks point) (call-with-values (lambda () (gradient price-product point)) list))
(define fibonacci
  (memoize (lambda (n) (if (< n 2) n (+ (fibonacci (- n 1)) (fibonacci (- n 2)))))))

(define (fill-golden-store! library-path)
  (create-golden-service)
  (service-flush 'holdings)
  (service-flush 'states)
  (dataset-put! '(code greeks) compute-greeks)
  (dataset-put! '(code fibonacci) fibonacci)
  (dataset-put! '(code triple) (foreign-procedure library-path "triple" '(double) 'double))
  (dataset-put! '(ticks "old" 1) 1)
  (dataset-put! '(ticks "new" 1) 2)
  (dataset-retire! '(ticks "old"))
  (job-result (job-submit 'procedures (lambda () (list compute-greeks fibonacci))))
  (submit-checkpointed-job!))

(define (check-golden-store)
  (match-let (((job-greeks job-fibonacci) (job-result 'procedures)))
    (list (check-golden-service)
          (with-dataset '(code greeks) (lambda (greeks) (greeks '(3.0 4.0))))
          ((dataset-ref '(code fibonacci)) 80)
          (with-dataset '(code triple) (lambda (triple) (triple 2.0)))
          (job-greeks '(3.0 4.0))
          (job-fibonacci 80)
          (datasets '(ticks))
          (guard (raised ((dataset-error? raised) 'retired)) (dataset-put! '(ticks "old" 2) 1))
          (guard (raised (#t (get-job-field 'state))) (car (finish-checkpointed-job!))))))
