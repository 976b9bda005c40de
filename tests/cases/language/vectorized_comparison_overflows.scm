;; A vectorized loop compares exact integers as the interpreter does, also if a small
;; difference of two large fixnums occurs several times in one operand.
;; case: severity=1
(define start-time (if (get-environment-variable "CASE_CONTROL") 1000 4000000000000000000))
(define (sum-early-weights end-time start-time)
  (do ((index 0 (+ index 1))
       (sum 0.0 (let ((latency (- end-time start-time)))
                  (if (< (+ index latency latency latency) (+ index 10))
                      (+ sum (sqrt (inexact index)))
                      (- sum 1.0)))))
      ((= index 1000000) sum)))

;; The repetitions allow time for the loop to be compiled.
(do ((offset 0 (+ offset 1))) ((= offset 30))
  (let ((actual (sum-early-weights (+ start-time offset 100) (+ start-time offset))))
    (unless (eqv? actual -1000000.0)
      (format #t "expected: -1000000.0~%actual: ~s~%" actual)
      (exit 1))
    (sleep 0.02)))
