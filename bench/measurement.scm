;; Clocks and counters for the benchmark programs.

(define (get-seconds) (/ (current-jiffy) (inexact (jiffies-per-second))))

;; Returns the seconds that `thunk` takes, and its result.
(define (time-thunk thunk)
  (let* ((start (get-seconds)) (result (thunk)))
    (values (- (get-seconds) start) result)))

(define (measure-seconds thunk)
  (let-values (((seconds result) (time-thunk thunk))) seconds))

(define (repeat-times count procedure)
  (do ((index 0 (+ index 1))) ((= index count)) (procedure index)))

;; Receives `count` numbers and returns their sum.
(define (sum-messages count)
  (let loop ((count count) (total 0))
    (if (= count 0) total (recv (value (loop (- count 1) (+ total value)))))))

(define (get-statistic name node) (cdr (assq name (node-stats node))))
