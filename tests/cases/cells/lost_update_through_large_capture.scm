;; A task inherits the reads behind a captured value, however many boxes it was computed from, and
;; whether they were shared then or not. The control has 10 boxes.
;; case: severity=1
(include "../store_outcomes.scm")
(define box-count (if (get-environment-variable "CASE_CONTROL") 10 20000))
(define (store-sums is-shared?)
  (let ((boxes (map box (iota box-count))))
    (when is-shared? (await (async (lambda () (length boxes)))))
    (let ((sum (fold (lambda (cell sum) (+ sum (unbox cell))) 0 boxes)))
      (await (async (lambda () (length boxes))))
      (add-concurrently! (last boxes))
      (delete-duplicates
       (parallel-map (lambda (cell) (try-store (lambda () (set-box! cell sum)))) boxes)))))
(check-outcomes '((stored conflict) (stored conflict)) (map store-sums '(#t #f)))
