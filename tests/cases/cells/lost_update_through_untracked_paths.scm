;; CELL7, docs/shared-cells.md: a store that depends on a read of its cell is atomic, or raises.
;; On each of these paths the compiler does not follow the read, and the store uses a stale value.
;; case: severity=1 nodes=3
(define is-control? (get-environment-variable "CASE_CONTROL"))
(define total (box 0))
(define (add-concurrently!)
  (spawn-monitor 'n1 (lambda () (unless is-control? (box-add! total 100))))
  (recv (('down _ _ _) #t)))
(define (add-and-read!) (add-concurrently!) (unbox total))
(define (raise-total! value) (set-box! total (max (unbox total) value)))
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
    (argument-of-atomic-form (add-concurrently!) (raise-total! (+ old 1)))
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
    (guarded-setter-value (when (zero? (unbox total)) (add-concurrently!) (call-thunk set-one!)))
    (loop-variable-in-atomic-form
     (do ((index 0 (+ index 1)) (value old (+ value 1)))
         ((= index 1) (set-box! total (max (unbox total) value)))
       (add-concurrently!)))
    (compare-and-swap-test (when (box-cas! total 0 0) (add-concurrently!) (set-box! total 1)))
    (message-from-procedure-value
     (let ((parent (self)))
       (spawn (lambda () (send parent (list 'total (call-thunk (lambda () (unbox total)))))))
       (recv (('total value) (add-and-read!) (set-box! total (+ value 1))))))))
(unless (null? failed-paths) (error "paths that lose an update:" failed-paths))
