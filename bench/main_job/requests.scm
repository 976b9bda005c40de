;; The client side of the driver's line protocol.

;; Runs `thunk` in a new process, so that a slow request does not delay the next one. Prints
;; "ID ok NUMBER..." with the list that it returns, or "ID error MESSAGE".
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

;; Returns the CPU seconds and the resident bytes of all servers.
(define (measure-servers)
  (let ((all-stats (map node-stats (nodes))))
    (map (lambda (key) (apply + (map (lambda (stats) (cdr (assq key stats))) all-stats)))
         '(cpu-seconds resident-bytes))))

(define (get-monotonic-seconds)
  (/ (inexact (current-jiffy)) (jiffies-per-second)))
