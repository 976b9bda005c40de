;; The extent of a pinned read, and the closures that adopt no read. test_lost_updates.py composes
;; the paths.

(load "tests/scheme/cluster/support.scm")

(define state 'idle)
(define (set-in-process! value) (run-on (get-server 1) (lambda () (set! state value) #t)))
(define (finish!) (set! state 'done))
(define (call-thunk thunk) (thunk))
(define (try-store thunk)
  (guard (raised ((string-contains (error-object-message raised) "would be lost") 'conflict))
    (thunk)
    state))
(define-syntax check-states
  (syntax-rules ()
    ((_ (expected form) ...)
     (begin (begin (set-in-process! 'idle)
                   (check-equal (list 'form (run-on (get-server 0)
                                                    (lambda () (try-store (lambda () form)))))
                                '(form expected)))
            ...))))
(define (when-idle thunk) (when (eq? state 'idle) (thunk)))

(check-states
  (conflict (when-idle (lambda () (set-in-process! 'cancelled) (finish!))))
  (conflict (when-idle (lambda () (migrate! (get-server 1)) (set-in-process! 'cancelled) (finish!))))
  ;; The pin ends with its call, also after an escape.
  (done (begin (when-idle list) (set-in-process! 'cancelled) (finish!)))
  (done (begin (call/cc (lambda (return) (when-idle (lambda () (return #f)))))
               (set-in-process! 'cancelled)
               (finish!)))
  ;; A store of a literal releases it, and a later test replaces it.
  (done (when-idle (lambda () (set! state 'running) (set-in-process! 'cancelled) (finish!))))
  (done (when-idle (lambda ()
                     (set-in-process! 'cancelled)
                     (when (eq? state 'cancelled) (call-thunk finish!)))))
  ;; Neither a process, nor a task that runs beside its caller, nor an idempotent task inherits it.
  (done (when-idle (lambda () (set-in-process! 'cancelled) (run-on (get-server 1) finish!))))
  (done (when-idle (lambda ()
                     (set-in-process! 'cancelled)
                     (parallel-map (lambda (index) (set! state 'running) (finish!)) (iota 8)))))
  (done (when-idle (lambda () (set-in-process! 'cancelled) (await (async (idempotent finish!)))))))

;; A loop of tail calls under a test takes constant space.
(define (count-down count next)
  (if (and (symbol? state) (> count 0))
      (next (- count 1) next)
      (begin (collect-garbage) (cdr (assq 'memory (process-info (self)))))))
(check-true (< (run-on (current-node) (lambda () (count-down 200000 count-down))) 1000000))

;; A closure carries its read into a task that is started through a value, unless that may be rerun.
(define start-task async)
(define (store-stale-state wrap)
  (let ((old state))
    (set-in-process! 'cancelled)
    (await (start-task (wrap (lambda () (set! state (list old))))))))
(check-states
  (conflict (store-stale-state values))
  ((idle) (store-stale-state idempotent)))
