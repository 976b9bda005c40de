;; When 20,000 processes on two nodes update one box at the same time, the number of
;; requests at its home grows with the nodes and not with the processes.
;; case: nodes=3 exclusive severity=2
(define process-count 20000)
(define max-request-count 2000)
(define home (first (nodes)))
(define total (await (async home (lambda () (box 0)))))
(define (count-requests) (cdr (assq 'proxy-requests-served (node-stats home))))
(define add-one!
  (if (get-environment-variable "CASE_CONTROL")
      (lambda () (box-add! total 1))
      (lambda () (box-update! total (lambda (old-total) (+ (abs old-total) 1))))))

(define caller (self))
(define start-time (+ (current-second) 2))
(do ((index 0 (+ index 1))) ((= index process-count))
  (spawn-link (list-ref (nodes) (+ 1 (modulo index 2)))
              (lambda () (sleep (max 0 (- start-time (current-second)))) (send caller (add-one!)))))
(do ((index 0 (+ index 1))) ((= index process-count)) (recv))
(unless (and (= (unbox total) process-count) (<= (count-requests) max-request-count))
  (format #t "expected: a total of ~a from at most ~a requests~%actual: ~a from ~a requests~%"
          process-count max-request-count (unbox total) (count-requests))
  (exit 1))
