;;; stored_digests_1.tar.xz is a stopped store of 2491d04, on which the user `ann` ran
;;; (put-golden-datasets!) and (submit-golden-jobs!). Never rewrite it.

(load "tests/golden/stored_values.scm")

(define (make-cycle . elements)
  (set-cdr! (last-pair elements) elements)
  elements)

;; The compiled form of these calls the private procedures behind memoization and checked stores.
(define (run-cell-program count)
  (define total 0)
  (define maximum 0)
  (define is-done #f)
  (define counter (box 0))
  (define square (memoize (lambda (n) (* n n))))
  (define (get-total) total)
  (define (add! n) (let ((previous (get-total))) (set! total (+ previous (square n)))))
  (for-each add! (iota count))
  (parallel-map (lambda (n)
                  (set! total (+ total (square n)))
                  (set! maximum (max maximum n))
                  (set-box! counter (+ (unbox counter) n))
                  (box-update! counter (lambda (value) (+ value 1)))
                  (unless is-done (set! is-done #t)))
                (iota count))
  (let ((previous total)) (when (> previous 0) (set! total (* 2 previous))))
  (set-box! counter (list (unbox counter)))
  (list total maximum is-done (unbox counter) (await (async (lambda () (square 7))))
        (parallel-sum square (iota count)) (force (delay (square 3)))))

(define expected-cell-result '(56 3 #t (10) 49 14 9))

(define (make-golden-datasets)
  (append (make-plain-data)
          (list (make-cycle 1 2) (make-cycle 1 1) (let ((shared (list 1))) (list shared shared))
                (f64vector +nan.0 (- (sqrt (- +inf.0 +inf.0)))) (make-f64vector 1000 +nan.0)
                (f32vector +nan.0) (iota 2000) (make-table-of equal? "b" 1 '(x 2.5))
                (freeze (vector (freeze (list 1)))) (make-rng 5 6) (make-promise 4)
                map count-down run-program run-cell-program
                (let ((offset (list 10))) (lambda (n) (+ n (car offset)))))))

(define (for-each-golden-dataset procedure)
  (let ((datasets (make-golden-datasets)))
    (for-each (lambda (index value) (procedure (list 'golden index) value))
              (iota (length datasets)) datasets)))

(define (put-golden-datasets!)
  (for-each-golden-dataset dataset-put!)
  (dataset-put! 'cell-program run-cell-program)
  (dataset-put! (list 1.5 "name" +nan.0 #(a) (expt 3 100)) 'found))

(define (submit-golden-jobs!)
  (job-result (job-submit 'closure (lambda () (display "log") run-program)))
  (job-submit 'waiting
              (idempotent (lambda ()
                            (let poll ()
                              (if (null? (datasets '(input)))
                                  (begin (sleep 0.05) (poll))
                                  (run-cell-program (dataset-ref '(input)))))))))

(define (check-golden-store)
  (for-each-golden-dataset
    (lambda (name value)
      (unless (procedure? value) (check-equal (dataset-ref name) value))
      (dataset-put! name (dataset-ref name))
      ;; A procedure that is compiled again need not equal the stored one.
      (when (equal? (dataset-ref name) value) (dataset-put! name value))
      (check-raises dataset-error? (dataset-put! name (list value 'changed)))))
  (check-equal (dataset-ref (list 1.5 "name" +nan.0 #(a) (expt 3 100))) 'found)
  (check-equal ((dataset-ref 'cell-program) 4) expected-cell-result)
  (check-equal (list ((job-result 'closure) 5) (job-log 'closure)) (list (run-program 5) "log"))
  (dataset-put! '(input) 4)
  (check-equal (job-result 'waiting) expected-cell-result))
