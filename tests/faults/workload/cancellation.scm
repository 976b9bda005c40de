;;; Rounds that cancel a task or a job, and with it the processes that it started on other nodes.

;; Longer than the time in which a cancellation must take effect.
(define heartbeat-duration 20)

;; Each heartbeat is an actor of its own, because a cancelled process records no end.
(define (record-heartbeats! owner deadline)
  (when (< (current-second) deadline)
    (record-event! (make-actor (format "~a/heartbeat-~a-~a" owner (self) (current-second)))
                   'heartbeat 'owner owner)
    (sleep 0.5)
    (record-heartbeats! owner deadline)))

(define (run-cancellation-round round)
  (let* ((owner (actor-name round))
         (name (list run-id owner))
         (deadline (+ (current-second) heartbeat-duration))
         (child-node (draw-element round servers)))
    (define (run-heartbeats) (record-heartbeats! owner deadline))
    ;; It must not raise, because a cancellation does nothing to a task or job that has ended.
    (define (run-parent)
      (async run-heartbeats)
      (guard (raised ((node-down-error? raised) #f)) (spawn child-node run-heartbeats))
      (run-heartbeats))
    (define (record-cancellation! operation cancel!)
      (sleep (draw-duration round 1))
      (record-operation! round operation '() (lambda () (cancel!) #t)))
    (if (zero? (draw-integer round 2))
        (let ((task (vector #f)))
          (and (record-operation! round 'async '()
                                  (lambda () (vector-set! task 0 (async run-parent)) #t))
               (record-cancellation! 'task-cancel (lambda () (task-cancel! (vector-ref task 0))))))
        (and (record-operation! round 'job-submit '() (lambda () (job-submit name run-parent) #t))
             (record-cancellation! 'job-cancel (lambda () (job-cancel! name)))
             (record-operation! round 'job-state '()
                                (lambda () (cdr (assq 'state (job-status name)))))))))
