;; The last of 40 guarded stores is checked, although the reads of over 8 guards are joined. Unlike
;; long_chain_of_guarded_stores, this fits the compiler's stack under AddressSanitizer.
;; case: sanitized severity=3 nodes=3
(define count-up!
  (eval `(lambda (pause)
           (let ((total 0))
             (define (add-100!) (set! total (+ total 100)))
             ,@(append-map (lambda (index)
                             `((when (> total ,index) (error "too high"))
                               (set! total ,(+ index 1))))
                           (iota 40))
             (pause add-100!)
             (set! total 0)
             total))))
(define actual
  (list (count-up! values)
        (guard (raised ((every (lambda (text) (string-contains (error-object-message raised) text))
                               '("total" "box-update!" "parallel-sum"))
                        'conflict))
          (count-up! (lambda (add-100!) (await (async add-100!)))))))
(format #t "expected: (0 conflict)~%actual: ~s~%" actual)
(exit (equal? actual '(0 conflict)))
