;; CELL7: the used result of an atomic form counts as the last read, also if `apply` calls the form.
;; The control calls it directly.
;; case: nodes=1 severity=1
(define is-control (get-environment-variable "CASE_CONTROL"))
(define total (box 0))
(define (set-total! new-total) (set-box! total new-total))
(define (add-hundred!) (await (async (lambda () (box-add! total 100)))))
(define-syntax run-capped-update
  (syntax-rules ()
    ((_ update)
     (begin
       (box-swap! total 0)
       (add-hundred!)
       ;; The update has been applied also if the store raises.
       (guard (raised ((error-object? raised) #f))
         (let ((new-total (if is-control (box-add! total 1) update)))
           (add-hundred!)
           (set-total! (min new-total 1000))))
       (await (async (lambda () (unbox total))))))))

(define (add-with-list) (run-capped-update (apply box-add! (list total 1))))
(define (add-with-box) (run-capped-update (apply box-add! total '(1))))
(define (update-with-box) (run-capped-update (apply box-update! total (lambda (old) (+ old 1)) '())))

(define actual (map (lambda (thunk) (await (async thunk))) (list add-with-list add-with-box update-with-box)))
(format #t "expected: (201 201 201)~%actual: ~s~%" actual)
(exit (equal? actual '(201 201 201)))
