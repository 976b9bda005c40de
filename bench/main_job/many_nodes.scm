;; The parts of many_nodes.py that run in the cluster.

;; Returns once every server lists `node-count` servers.
(define (wait-for-membership node-count)
  (define (wait-until-listed)
    (do () ((= (length (nodes)) node-count)) (sleep 0.05)))
  (wait-until-listed)
  (map-on-servers wait-until-listed)
  '())

;; Calls (prepare) in a process on each of `servers`, and returns their pids. Each process then
;; answers one call with the result of (finish).
(define (start-observers servers prepare finish)
  (map-in-processes (lambda (server)
                      (let ((observer (spawn server
                                             (lambda ()
                                               (prepare)
                                               (recv (('call from 'ready) (reply from #t)))
                                               (recv (('call from 'finish) (reply from (finish))))))))
                        (call observer 'ready)
                        observer))
                    servers))

(define (finish-observers observers)
  (map-in-processes (lambda (observer) (call observer 'finish)) observers))

;; Every server monitors every other for `duration` seconds. Returns how many got a false report.
(define (monitor-all-pairs duration)
  (let* ((servers (nodes))
         (observers (start-observers servers
                                     (lambda () (for-each monitor-node servers))
                                     (lambda () (recv (('down . _) 1) (after 0 0))))))
    (sleep duration)
    (list (apply + (finish-observers observers)))))

;; Every other server monitors `victim`, which the caller pauses after wait-for-monitors.
;; Returns the first and the last time, on the monotonic clock, at which a monitor fired.
(define (observe-failure victim)
  (let ((observers (start-observers (delete victim (nodes))
                                    (lambda () (monitor-node victim))
                                    (lambda () (recv (('down . _) (get-monotonic-seconds)))))))
    (register! 'failure-observer (self))
    (let ((times (finish-observers observers)))
      (list (apply min times) (apply max times)))))

;; Returns the time on the monotonic clock once observe-failure has set every monitor.
(define (wait-for-monitors)
  (do () ((whereis 'failure-observer)) (sleep 0.05))
  (sleep (+ 1 (random-real)))  ; A random phase of the heartbeats.
  (list (get-monotonic-seconds)))
