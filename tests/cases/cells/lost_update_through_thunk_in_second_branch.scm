;; A store in a thunk or an awaited task depends on the test around it, also in a later clause, in a
;; `case`, or if the test uses a `let` variable. In the control, no other process writes the cell.
;; case: severity=1 nodes=3
(define is-control? (get-environment-variable "CASE_CONTROL"))
(define state (box 'pending))
(define (serve-cancellations)
  (recv (('cancel parent) (unless is-control? (set-box! state 'cancelled)) (send parent 'done)))
  (serve-cancellations))
(define canceller (spawn 'n1 serve-cancellations))
(define (cancel-concurrently!) (send canceller (list 'cancel (self))) (recv ('done #t)))
(define (mark-filled!) (set-box! state 'filled))
(define (call-thunk thunk) (thunk))

(define-syntax list-failed-paths
  (syntax-rules ()
    ((_ (name form) ...)
     (filter values
             (list (guard (raised ((string-contains (error-object-message raised) "be lost") #f))
                     (set-box! state 'pending)
                     form
                     (and (not (eq? (unbox state) (if is-control? 'filled 'cancelled))) 'name))
                   ...)))))

(define failed-paths
  (list-failed-paths
    (single-branch (when (eq? (unbox state) 'pending)
                     (cancel-concurrently!)
                     (await (async mark-filled!))))
    (task-in-second-branch
     (cond ((eq? (unbox state) 'new) (set-box! state 'pending))
           ((eq? (unbox state) 'pending) (cancel-concurrently!) (await (async mark-filled!)))))
    (thunk-in-second-branch
     (cond ((eq? (unbox state) 'new) (set-box! state 'pending))
           ((eq? (unbox state) 'pending) (cancel-concurrently!) (call-thunk mark-filled!))))
    (case-clause (case (unbox state)
                   ((pending) (cancel-concurrently!) (await (async mark-filled!)))))
    (variable-in-test (let ((current (unbox state)))
                        (when (eq? current 'pending)
                          (cancel-concurrently!)
                          (call-thunk mark-filled!))))))
(unless (null? failed-paths) (error "paths that lose an update:" failed-paths))
