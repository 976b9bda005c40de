;; A store that depends on a read of its cell raises after a concurrent write, also if `async` or a
;; map is called as a value, or if a test reaches the store through a thunk or an awaited task.
;; case: severity=1 nodes=3
(define is-control? (get-environment-variable "CASE_CONTROL"))
(define total (box 0))
(define (add-concurrently!)
  (spawn-monitor 'n1 (lambda () (unless is-control? (box-add! total 100))))
  (recv (('down _ _ _) #t)))
(define (set-one!) (set-box! total 1))
(define (call-with procedure value) (procedure value))
(define (call-thunk thunk) (thunk))
(define start-task async)
(define map-alias parallel-map)

;; Another process adds 100 between the test and `form`. The branch only polls for that.
(define phase (box 'initial))
(define-syntax run-after-race
  (syntax-rules ()
    ((_ form)
     (begin
       (set-box! phase 'initial)
       (spawn 'n1 (lambda ()
                    (sleep 0.2)
                    (unless is-control? (box-add! total 100))
                    (set-box! phase 'added)))
       (if (zero? (unbox total))
           (begin (do () ((eq? (unbox phase) 'added)) (sleep 0.005)) form)
           (box-add! total 1))))))

;; Each `body` increments `total`, of which `old` is a read. Returns the names of those that lose an
;; update.
(define-syntax list-failed-paths
  (syntax-rules ()
    ((_ old (name body ...) ...)
     (filter values
             (list (guard (raised ((string-contains (error-object-message raised) "be lost") #f))
                     (set-box! total 0)
                     (let ((old (unbox total))) body ...)
                     (and (not (= (unbox total) (if is-control? 1 101))) 'name))
                   ...)))))

(define failed-paths
  (list-failed-paths old
    (async-as-value (add-concurrently!)
                    (await (call-with async (lambda () (set-box! total (+ old 1))))))
    (async-alias (add-concurrently!) (await (start-task (lambda () (set-box! total (+ old 1))))))
    (map-alias (add-concurrently!) (map-alias (lambda (step) (set-box! total (+ old step))) '(1)))
    (guarded-named-task (run-after-race (await (async set-one!))))
    (guarded-named-argument (run-after-race (call-thunk set-one!)))
    (guarded-lambda-argument (run-after-race (call-thunk (lambda () (set-box! total 1)))))
    (guarded-literal-in-task (when (zero? (unbox total))
                               (add-concurrently!)
                               (await (async (lambda () (set-box! total 1))))))
    (guarded-setter-value (when (zero? (unbox total)) (add-concurrently!) (call-thunk set-one!)))))
(unless (null? failed-paths) (error "paths that lose an update:" failed-paths))
