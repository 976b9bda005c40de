;; A writer stores a new rate in a box and then puts a dataset. A task that is given that
;; dataset reads the new rate, although its caller read the old one shortly before.
;; case: nodes=2 exclusive severity=1
(define is-control (get-environment-variable "CASE_CONTROL"))
(define (compute count)
  (let loop ((index 0) (sum 0)) (if (= index count) sum (loop (+ index 1) (+ sum (length (iota 3)))))))
(define (call-with-dataset name procedure)
  (if is-control
      (await (async (lambda () (procedure (dataset-ref name)))))
      (with-dataset name procedure)))

(define (run-trial index)
  (let* ((name (list 'prices index))
         (rate (await (async (first (nodes)) (lambda () (box 'old-rate)))))
         (writer (spawn (first (nodes))
                        (lambda ()
                          (recv)
                          (sleep 0.003)
                          (set-box! rate 'new-rate)
                          (dataset-put! name 'new-prices (cdr (nodes)))))))
    (unbox rate)
    (sleep 0.3)
    (send writer 'start)
    (unbox rate)
    (compute (* index 3000000))
    (guard (raised ((dataset-error? raised) 'not-put-yet))
      (call-with-dataset name (lambda (prices) (list prices (unbox rate)))))))

(define stale-count
  (count (lambda (result) (equal? result '(new-prices old-rate))) (map run-trial (iota 12 1))))
(unless (zero? stale-count)
  (format #t "expected: no task with new-prices and old-rate~%actual: ~a of 12 tasks~%" stale-count)
  (exit 1))
