;; The overhead of tasks. Run: alate run --nodes 4 --threads 1 bench/main_job/task_rates.scm

(load "../measurement.scm")

(define (report-cost title count expected thunk)
  (let-values (((seconds result) (time-thunk thunk)))
    (unless (= result expected) (error "wrong answer" title result expected))
    (display (format "~a: ~0,2F us each~%" title (/ (* 1e6 seconds) count)))))

(define (sum-results count compute-result)
  (do ((index 0 (+ index 1)) (total 0 (+ total (compute-result))))
      ((= index count) total)))

(dataset-put! 'one 1)

(report-cost "task of a parallel-map" 200000 -200000
             (lambda () (fold + 0 (parallel-map - (make-list 200000 1)))))
(report-cost "task of a dataset-map" 200000 -200000
             (lambda () (fold + 0 (dataset-map - (make-list 200000 'one)))))
(report-cost "async and await" 10000 10000
             (lambda () (sum-results 10000 (lambda () (await (async *))))))
(report-cost "with-dataset" 10000 10000
             (lambda () (sum-results 10000 (lambda () (with-dataset 'one +)))))
(report-cost "dataset-ref" 1000000 1000000
             (lambda () (sum-results 1000000 (lambda () (dataset-ref 'one)))))
