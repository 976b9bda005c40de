;;; The jobs in store_1.tar.xz, and enough datasets for a listing of two pages.
(for-each (lambda (index) (dataset-put! (list 'index index) index)) (iota 1100))
(job-result (job-submit 'small (lambda () (display "log") 42)))
(job-result (job-submit 'large (lambda () (display (make-string 3000 #\x)) (make-f64vector 1000 3.0))))
(guard (raised (#t #f)) (job-result (job-submit 'raised (lambda () (error "no price")))))
(job-result (job-submit 'dropped list))
(job-drop! 'dropped)
(job-cancel! (job-submit 'cancelled (lambda () (sleep 1000))))
(job-submit 'running
            (idempotent (lambda ()
                          (let poll ()
                            (or (guard (raised (#t #f)) (+ 1 (dataset-ref 'input)))
                                (begin (sleep 0.05) (poll)))))))
