;;; Rounds of messages and watches whose receiver is asked to migrate to nodes that cannot take it:
;;; one that does not exist and, with the setting `client-memory-mb`, a client that is too small.

(define (run-refusal-round round)
  (let* ((deadline (draw-deadline round))
         (element-count (* (get-setting 'client-memory-mb) 125000))
         (destinations (cons 'absent (if (zero? element-count) '() (list (current-node)))))
         (parent (self))
         (receiver (spawn-actor round 'receiver (draw-element round servers) #f
                                (lambda (actor)
                                  (trap-exits! #t) ; A link can break during the allocation.
                                  (let ((padding (make-vector element-count 0)))
                                    (try-send parent 'allocated)
                                    (receive-messages actor #f (+ deadline loss-timeout))
                                    (vector-length padding))))))
    (define (request-migration! index)
      (let ((destination (draw-element round destinations)))
        (record-operation! round 'refused-migrate (describe-target receiver)
                           (lambda ()
                             (guard (raised ((or (limit-error? raised)
                                                 (and (node-down-error? raised)
                                                      (eq? (error-node raised) 'absent)
                                                      (eq? (error-outcome raised) 'not-applied)))
                                             'refused))
                               (migrate! (handle-pid receiver) destination)
                               'moved)))))
    (when receiver
      (let ((handles (spawn-senders-and-watchers round receiver servers #f deadline)))
        (when (recv ('allocated #t) (after round-duration #f))
          (repeat-until round deadline 0.5 request-migration!))
        (await-actors round (cons receiver handles))))))
