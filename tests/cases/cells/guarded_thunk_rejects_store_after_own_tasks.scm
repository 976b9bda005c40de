;; docs/shared-cells.md: a test is followed into a thunk only "if the branch has not stored to the
;; cell yet". In these programs the branch has, in tasks that it awaited, and nothing races.
;; The control runs each branch without its test.
;; case: severity=2 nodes=3
(define is-control? (get-environment-variable "CASE_CONTROL"))
(define progress 0)
(define status 'idle)
(define (call-thunk thunk) (thunk))
(define (price-item item) (set! progress (+ progress 1)) item)
(define (price-all) (parallel-map price-item (iota 5)))
(define (run-batch items on-done)
  (parallel-map (lambda (item) (set! progress (+ progress 1))) items)
  (on-done))
(define (call-with-fallback body on-error) (guard (raised (#t (on-error))) (body)))
(define (prepare!) (await (async (lambda () (set! status 'ready) #t))))

(define-syntax list-failed-programs
  (syntax-rules ()
    ((_ (name test body ...) ...)
     (filter values
             (list (guard (raised ((string-contains (error-object-message raised) "be lost") 'name))
                     (set! progress 0)
                     (set! status 'idle)
                     (if is-control? (begin body ...) (when test body ...))
                     #f)
                   ...)))))

(define failed-programs
  (list-failed-programs
    (helper-then-thunk (= progress 0) (price-all) (call-thunk (lambda () (set! progress 0))))
    (helper-then-task (= progress 0) (price-all) (await (async (lambda () (set! progress 0)))))
    (completion-callback (= progress 0) (run-batch (iota 5) (lambda () (set! progress 0))))
    (error-callback (eq? status 'idle)
                    (call-with-fallback
                     (lambda () (await (async (lambda () (set! status 'running) (error "failed")))))
                     (lambda () (set! status 'failed))))
    (store-in-test (and (eq? status 'idle) (prepare!))
                   (await (async (lambda () (set! status 'done)))))))
(unless (null? failed-programs) (error "programs that raise without a race:" failed-programs))
