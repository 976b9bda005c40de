;; An update whose value expression mutates existing data is not repeated after a conflict
;; as if that were invisible: every amount is added to the total, or the store raises.
;; case: nodes=3 severity=1
(define total 0)
(define (drain-queue! sum queue)
  (if (null? (cdr queue))
      sum
      (let ((amount (cadr queue)))
        (set-cdr! queue (cddr queue))
        (drain-queue! (+ sum amount) queue))))
(define (post-amounts! index)
  (let ((queue (list 'queue 1 2 3 4)))
    (guard (raised ((error-object? raised) 0))
      (set! total (drain-queue! total queue))
      10)))

(define map-procedure
  (if (get-environment-variable "CASE_CONTROL")
      (lambda (procedure items) (map (lambda (item) (await (async (lambda () (procedure item))))) items))
      parallel-map))
(define expected (apply + (map-procedure post-amounts! (iota 100))))
(unless (= total expected)
  (format #t "expected: ~a, the sum of the stores that returned~%actual: ~a~%" expected total)
  (exit 1))
