;; Usage: alate run --threads 1 driver.scm -- KERNEL_FILE INPUT_FILE CALL_COUNT [profile]
;; Prints two lines per call of (run-kernel): its CPU and elapsed seconds, and its result.

(define input-rows (call-with-input-file (list-ref (command-line) 2) read))

(load (list-ref (command-line) 1))

(define (get-cpu-seconds) (cdr (assq 'cpu-seconds (node-stats))))

(define (print-numbers numbers)
  (display (string-join (map number->string numbers) " "))
  (newline))

(define (time-calls call-count)
  (do ((index 0 (+ index 1))) ((= index call-count))
    (let* ((cpu-start (get-cpu-seconds))
           (start (current-jiffy))
           (result (run-kernel))
           (elapsed-seconds (inexact (/ (- (current-jiffy) start) (jiffies-per-second)))))
      (print-numbers (list (- (get-cpu-seconds) cpu-start) elapsed-seconds))
      (print-numbers result))))

(let ((call-count (string->number (list-ref (command-line) 3))))
  (if (member "profile" (command-line))
      (profile (time-calls call-count))
      (time-calls call-count)))
