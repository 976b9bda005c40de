;; No update is lost silently. A store that depends on a read of its box raises, or is atomic,
;; if another process wrote in between, also if the value reaches the store through a setter's
;; parameter, a top-level variable, a parameter object or a promise.
;; case: nodes=2 severity=1
(define is-control (get-environment-variable "CASE_CONTROL"))
(define total (await (async (first (nodes)) (lambda () (box 0)))))
(define (get-total) (unbox total))
(define (set-total! new-total) (set-box! total new-total))
(define (serve-calls thunk) (recv (('call from _) (reply from (thunk)) (serve-calls thunk))))
(define writer (spawn (last (nodes)) (lambda () (serve-calls (lambda () (box-add! total 100) #t)))))
(define (write-concurrently) (unless is-control (call writer 'write)))
(define (compute-increment) (write-concurrently) 1)

(define (add-through-setter!) (set-total! (+ (get-total) (compute-increment))))

(define saved-total #f)
(define (add-through-top-level-variable!)
  (set! saved-total (unbox total))
  (write-concurrently)
  (set-box! total (+ saved-total 1)))

(define current-total (make-parameter #f))
(define (store-current-total!) (set-box! total (+ (current-total) 1)))
(define (add-through-parameter-object!)
  (parameterize ((current-total (unbox total))) (write-concurrently) (store-current-total!)))

(define promised-total (delay (unbox total)))
(define (add-through-promise!)
  (force promised-total)
  (write-concurrently)
  (set-box! total (+ (force promised-total) 1)))

(define (loses-update? add-one!)
  (box-swap! total 0)
  (when is-control (call writer 'write))
  (let ((is-stored (guard (raised ((and (error-object? raised) (not is-control)) #f))
                     (add-one!)
                     #t)))
    (not (eqv? (get-total) (if is-stored 101 100)))))

(define failed-paths
  (filter-map (lambda (path) (and (loses-update? (cdr path)) (car path)))
              `((setter . ,add-through-setter!)
                (top-level-variable . ,add-through-top-level-variable!)
                (parameter-object . ,add-through-parameter-object!)
                (promise . ,add-through-promise!))))
(unless (null? failed-paths)
  (format #t "expected: a total of 101, or an error and a total of 100~%")
  (format #t "actual: a lost update through each of ~s~%" failed-paths)
  (exit 1))
