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

;; Returns the ticks of this machine's cores so far, as a list of all ticks and idle ticks.
(define (read-cpu-ticks)
  (call-with-input-file "/proc/stat"
    (lambda (port)
      (read port)
      (let ((ticks (map-in-order (lambda (_) (read port)) (iota 8))))
        (list (apply + ticks) (+ (list-ref ticks 3) (list-ref ticks 4)))))))

(define (compute-busy-percent initial-ticks final-ticks)
  (let ((ticks (map - final-ticks initial-ticks)))
    (round (* 100 (- 1 (/ (cadr ticks) (car ticks)))))))
