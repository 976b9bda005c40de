;; Usage: alate run --threads 1 driver.scm -- KERNEL_FILE REPEAT_COUNT
;; Prints the minimum seconds of (run-kernel), then each element of the list that it returns.

;; Deterministic inputs, equal to those of draw_uniform in twin.py.
(define (draw-uniform seed index low high)
  (let ((residue (remainder (* (+ index (* 7919 seed)) (+ index seed 104729) 48271) 1000003)))
    (+ low (* (- high low) (/ (+ residue 0.5) 1000003)))))

(load (cadr (command-line)))

(let loop ((remaining (string->number (caddr (command-line)))) (minimum-seconds +inf.0))
  (let* ((start (current-jiffy))
         (result (run-kernel))
         (seconds (min minimum-seconds (/ (- (current-jiffy) start) (jiffies-per-second)))))
    (if (> remaining 1)
        (loop (- remaining 1) seconds)
        (for-each (lambda (number) (write number) (newline)) (cons seconds result)))))
