;; The client side of the driver's line protocol.

;; Runs `thunk` in a new process, so that a slow request does not delay the next one. Prints
;; "ID ok NUMBER... [details FIELD...]" with the list that it returns, or "ID error MESSAGE".
(define (start-request id thunk)
  (spawn (lambda ()
           (let ((fields (guard (raised ((error-object? raised)
                                         (cons* 'error (error-object-message raised)
                                                (error-object-irritants raised))))
                           (cons 'ok (thunk)))))
             (write-string (apply string-append
                                  (append (map (lambda (field) (format "~s " field))
                                               (cons id fields))
                                          '("\n"))))
             (flush-output-port))))
  (if #f #f))

;; Returns once every driver has called it.
(define (wait-for-drivers)
  (define server (car (nodes)))
  (define (run-barrier)
    (register! 'driver-barrier (self))
    (for-each (lambda (caller) (reply caller '()))
              (list-tabulate driver-count (lambda (index) (recv (('call caller 'ready) caller))))))
  (when (zero? driver-index) (spawn server run-barrier))
  (do ((barrier #f (whereis 'driver-barrier server)))
      (barrier (call barrier 'ready))
    (sleep 0.1)))

;; Returns the CPU seconds and the resident bytes of all servers.
(define (measure-servers)
  (let ((all-stats (map-in-processes node-stats (nodes))))
    (map (lambda (key) (apply + (map (lambda (stats) (cdr (assq key stats))) all-stats)))
         '(cpu-seconds resident-bytes))))

;; Returns the median of 21 round trips to a process on the last server, in seconds.
(define (measure-round-trip)
  (let* ((count 21)
         (echo (spawn (last (nodes))
                      (lambda ()
                        (do ((index 0 (+ index 1)))
                            ((= index count))
                          (recv (('call caller 'ping) (reply caller 'pong))))))))
    (define (time-call index)
      (let ((start-time (get-monotonic-seconds)))
        (call echo 'ping)
        (- (get-monotonic-seconds) start-time)))
    (list (quantile (f64vector-tabulate time-call count) 0.5))))

(define (get-monotonic-seconds)
  (/ (inexact (current-jiffy)) (jiffies-per-second)))
