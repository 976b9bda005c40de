;; `spawn-daemon` does not take a round trip for each of 5,000 captured boxes of one server. The
;; control uses `spawn`.
;; case: severity=3 nodes=1
(define start-process (if (get-environment-variable "CASE_CONTROL") spawn spawn-daemon))
(define (get-packet-count) (cdr (assq 'packets-sent (node-stats (current-node)))))
(define server (car (nodes)))
(define boxes (await (async server (lambda () (map box (iota 5000))))))
(define initial-count (get-packet-count))
(start-process server (lambda () (length boxes)))
(define packet-count (- (get-packet-count) initial-count))
(format #t "expected: under 1000 packets~%actual: ~a~%" packet-count)
(exit (< packet-count 1000))
