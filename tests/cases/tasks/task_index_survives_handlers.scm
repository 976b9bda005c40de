;; The index of a raised symbol survives a re-raise, another failing map and an `await` on
;; another node.
;; case: nodes=2 severity=1
(define (fail-map symbol index)
  (parallel-map (lambda (element) (when (= element index) (raise symbol))) '(0 1 2)))
(define (get-failed-index thunk) (guard (raised (#t (error-task-index raised))) (thunk)))

(define actual
  (list (get-failed-index (lambda () (guard (raised ((string? raised) #f)) (fail-map 'bad 1))))
        (get-failed-index (lambda () (guard (raised (#t (raise raised))) (fail-map 'bad 2))))
        (guard (raised (#t (get-failed-index (lambda () (fail-map 'other 0)))
                           (error-task-index raised)))
          (fail-map 'bad 1))
        (let ((task (async (lambda () (fail-map 'bad 2)))))
          (await (async (lambda () (get-failed-index (lambda () (await task)))))))
        (get-failed-index (lambda () (raise 'bad)))))
(unless (equal? actual '(1 2 1 2 #f))
  (format #t "expected: the indexes (1 2 1 2 #f)~%actual: ~s~%" actual)
  (exit 1))
