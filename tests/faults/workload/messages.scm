;;; Rounds of numbered messages, monitors and links, between stationary or migrating actors.

;; Longer than the time in which a loss must be reported.
(define loss-timeout 6)

(define (record-migration! actor name pid)
  (let ((destination (draw-element actor servers)))
    (record-operation! actor 'migrate (list 'target name 'destination destination)
                       (lambda () (migrate! pid destination) #t))))

(define (migrate-at-random! actor mobile?)
  (when (and mobile? (zero? (draw-integer actor 20)))
    (record-migration! actor (actor-name actor) (self))))

;; Two migrators, so that requests for one process are concurrent.
(define (spawn-migrators round handles deadline)
  (spawn-actors round 'migrator 2 all-nodes #f
                (lambda (actor)
                  (repeat-until actor deadline (* 5 operation-interval)
                                (lambda (index)
                                  (let ((handle (draw-element actor handles)))
                                    (record-migration! actor (handle-name handle)
                                                       (handle-pid handle))))))))

;; `empty_time` is a time after which the mailbox was seen to be empty.
(define (receive-messages actor mobile? deadline)
  (trap-exits! #t) ; Watchers link to it.
  (let loop ((empty-time 0))
    (define (record-receipt! sender sequence sample)
      (record-event! actor 'receive 'sender sender 'sequence sequence 'empty_time empty-time
                     'fingerprint (compute-fingerprint sample))
      (migrate-at-random! actor mobile?))
    (let ((poll-time (current-second)))
      (recv (('call from message)
             (apply record-receipt! message)
             (reply from (cadr message))
             (loop empty-time))
            (('exit _ _) (loop empty-time))
            (message (apply record-receipt! message) (loop empty-time))
            (after operation-interval
                   (if (< poll-time deadline)
                       (loop poll-time)
                       (record-event! actor 'close 'empty_time poll-time)))))))

(define (send-message! actor receiver method sequence sample)
  (let ((pid (handle-pid receiver))
        (message (list (actor-name actor) sequence sample)))
    (record-operation! actor method
                       (cons* 'sequence sequence 'kind (car sample)
                              'fingerprint (compute-fingerprint sample) (describe-target receiver))
                       (lambda ()
                         (case method
                           ((send) (send pid message) #t)
                           ((try-send) (try-send pid message))
                           ((send/ack) (send/ack pid message) #t)
                           ((call) (call pid message)))))))

;; Starts again if the node is paused meanwhile, because its failure detector does too.
(define (sleep-without-pause duration)
  (let loop ((start-time (current-second)) (previous-time (current-second)))
    (sleep 0.25)
    (let ((time (current-second)))
      (cond ((> time (+ previous-time 1)) (loop time time))
            ((< time (+ start-time duration)) (loop start-time time))))))

;; Waits in a `recv` with no `after` clause, which must raise if a message was lost. A drain can
;; move the timer to another node than the waiter, so it repeats a send that a partition refuses.
(define (await-loss-report)
  (let ((waiter (self)))
    (spawn (lambda ()
             (sleep-without-pause loss-timeout)
             (do () ((try-send waiter 'timeout)) (sleep 0.25))))
    (recv ('timeout #t))))

;; Bursts keep several messages of one sender in flight while a route changes.
(define (send-messages actor receiver mobile? deadline)
  (let ((methods (draw-element actor '((send) (send send send try-send send/ack call))))
        (burst-size (draw-element actor '(1 40)))
        (large-graph (and (zero? (draw-integer actor 3)) (draw-graph actor large-vertex-count))))
    (define (send-burst! burst-index)
      (for-each (lambda (sequence)
                  (send-message! actor receiver (draw-element actor methods) sequence
                                 (draw-sample actor large-graph))
                  (migrate-at-random! actor mobile?))
                (iota burst-size (* burst-index burst-size))))
    (let ((burst-count (repeat-until actor deadline (* burst-size operation-interval) send-burst!)))
      (if mobile?
          (send-message! actor receiver 'send/ack (* burst-count burst-size) (draw-sample actor #f))
          (record-operation! actor 'await-loss
                             (cons* 'until (+ (current-second) loss-timeout)
                                    (describe-target receiver))
                             await-loss-report)))))

(define (get-candidate-nodes mobile?) (if mobile? servers all-nodes))

(define (spawn-senders-and-watchers round receiver candidates mobile? deadline)
  (let* ((senders (spawn-actors round 'sender 4 candidates mobile?
                                (lambda (actor) (send-messages actor receiver mobile? deadline))))
         (watchers (spawn-actors round 'watcher 4 candidates mobile?
                                 (lambda (actor) (watch-process actor receiver deadline)))))
    (append senders watchers)))

(define (run-message-round round mobile?)
  (let* ((deadline (draw-deadline round))
         (candidates (get-candidate-nodes mobile?))
         (receiver (spawn-actor round 'receiver (draw-element round candidates) mobile?
                                (lambda (actor)
                                  (receive-messages actor mobile? (+ deadline loss-timeout))))))
    (when receiver
      (let ((handles (cons receiver
                           (spawn-senders-and-watchers round receiver candidates mobile? deadline))))
        (await-actors round (append handles
                              (if mobile? (spawn-migrators round handles deadline) '())))))))

(define (record-extra-reports! actor)
  (recv (report (record-event! actor 'extra-report 'report report))
        (after 0.3 #t)))

;; Monitors or links to `target` until it exits, and again after each node-down report.
(define (watch-process actor target deadline)
  (let ((pid (handle-pid target)))
    (define (await-down)
      (let ((expected-ref (monitor pid)))
        (recv (('down ref _ reason) (where (eqv? ref expected-ref)) reason))))
    (define (await-exit)
      (link pid)
      (recv (('exit _ reason) reason)))
    (trap-exits! #t)
    (repeat-until actor deadline 0
                  (lambda (index)
                    (if (zero? (draw-integer actor 2))
                        (record-operation! actor 'monitor (describe-target target) await-down)
                        (record-operation! actor 'link (describe-target target) await-exit))
                    (record-extra-reports! actor)))))

(define (watch-node actor)
  (let ((node (draw-element actor servers)))
    (when (record-operation! actor 'monitor-node
                             (list 'peer node 'until (+ (current-second) (* 2 round-duration)))
                             (lambda ()
                               (monitor-node node)
                               (recv (('down _ _ reason) reason)
                                     (after (* 2 round-duration) #f))))
      (record-extra-reports! actor))))

(define (run-membership-round round)
  (await-actors round (spawn-actors round 'watcher 8 all-nodes #f
                              (lambda (actor)
                                (record-operation! actor 'nodes (list 'expected servers) nodes)
                                (watch-node actor)))))

;; The result of the lookup says whether another node saw the change once it had returned. A
;; refused join must have no effect.
(define (change-group-membership! actor group joins?)
  (let ((pid (self))
        (observer (draw-element actor servers)))
    (define has-changed?
      (record-operation! actor (if joins? 'group-join 'group-leave) '()
                         (lambda () (if joins? (group-join! group) (group-leave! group)) #t)))
    (define is-member? (and joins? has-changed? #t))
    (record-operation! actor 'group-lookup (list 'joins is-member? 'observer observer)
                       (lambda ()
                         (let ((task (async observer (lambda () (group-members group)))))
                           (eq? is-member? (pair? (memv pid (await task)))))))))

(define (run-group-round round)
  (let ((group (list run-id (actor-name round)))
        (deadline (draw-deadline round)))
    (define (run-member actor)
      (repeat-until actor deadline (* 10 operation-interval)
                    (lambda (index) (change-group-membership! actor group (even? index)))))
    (await-actors round (spawn-actors round 'member 4 all-nodes #f run-member))))
