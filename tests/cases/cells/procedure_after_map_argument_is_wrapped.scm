;; DATA4, `memoize`: a procedure receives the `lambda` that its caller passes, also if an earlier
;; argument is `parallel-map`. Both calls of each pair pass the same code with the same capture.
;; The control passes `map`.
;; case: severity=3 nodes=3
(define is-control? (get-environment-variable "CASE_CONTROL"))
(define request-count (box 0))
(define (count-request!) (await (async (lambda () (box-add! request-count 1) #t))))
(define call-count (box 0))
(define map-cached
  (memoize (lambda (mapper procedure) (box-add! call-count 1) (mapper procedure '(1 2)))))
(define (publish-model! mapper procedure) (dataset-put! 'model procedure))

(define (pass-model receiver)
  (count-request!)
  (let ((offset (min 1 (unbox request-count))))
    (if is-control?
        (receiver map (lambda (value) (+ value offset)))
        (receiver parallel-map (lambda (value) (+ value offset))))))

(pass-model map-cached)
(pass-model map-cached)
(pass-model publish-model!)
(pass-model publish-model!)
(unless (= (unbox call-count) 1) (error "expected 1 call:" (unbox call-count)))
