;; Storing one unmodified 16 MB vector in a remote box 12 times, each time with another
;; version number, transfers the vector once.
;; case: nodes=2 severity=2
(define home (first (nodes)))
(define prices (f64vector-tabulate inexact 2000000))
(define latest (await (async home (lambda () (box #f)))))
(define receiver (spawn home (lambda () (let loop () (recv) (loop)))))
(do ((version 0 (+ version 1))) ((= version 12))
  (if (get-environment-variable "CASE_CONTROL")
      (send/ack receiver (cons version prices))
      (set-box! latest (cons version prices))))

(define max-megabytes 50)
(define megabytes (quotient (cdr (assq 'bytes-received (node-stats home))) 1000000))
(when (> megabytes max-megabytes)
  (format #t "expected: at most ~a MB received~%actual: ~a MB~%" max-megabytes megabytes)
  (exit 1))
