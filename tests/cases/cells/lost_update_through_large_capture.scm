;; A task inherits the reads behind a captured value, however many boxes it was computed from, and
;; whether they were shared then or not. The control has 10 boxes.
;; case: severity=1
(define (try-store thunk)
  (guard (raised ((string-contains (error-object-message raised) "would be lost") 'conflict))
    (thunk)
    'stored))
(define (add-concurrently! cell)
  (spawn-monitor (lambda () (box-add! cell 100)))
  (recv (('down _ _ _) #t)))
(define (check-outcomes expected actual)
  (unless (equal? expected actual) (error "expected and actual outcomes:" expected actual)))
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
