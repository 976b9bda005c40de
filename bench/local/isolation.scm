;; The two clients of measure_isolation.py.
;;   hostile WORKLOAD  repeats WORKLOAD on the first server until a line is read, then kills it.
;;   probe SECONDS     sends a short request every 2 ms, whether or not the last was answered.

(load "../measurement.scm")
(load "hostile_workloads.scm")

(define request-interval 0.002)

(define (print-milliseconds name seconds)
  (display (format "~a ~0,2F~%" name (* 1000 seconds)))
  (flush-output-port))

(define (run-hostile-client name)
  (let* ((pid (start-workload name)) (ref (monitor pid)))
    (display "started\n")
    (flush-output-port)
    (read-line)
    (print-milliseconds 'kill (measure-seconds
                               (lambda ()
                                 (kill pid)
                                 (recv (('down _ _ 'killed) #t)
                                       (('down _ _ reason) (error "the workload failed" reason))))))))

(define (request-square node number)
  (let ((parent (self)))
    (spawn node (lambda () (send parent (* number number))))
    (unless (= (recv) (square number)) (error "wrong answer for" number))))

(define (run-probe-client node seconds)
  (let ((parent (self))
        (start (get-seconds))
        (count (exact (round (/ seconds request-interval)))))
    (request-square node 0)
    (repeat-times count
                  (lambda (index)
                    (sleep (- (+ start (* index request-interval)) (get-seconds)))
                    (spawn-link
                     (lambda ()
                       (send parent (measure-seconds (lambda () (request-square node index))))))))
    (let ((latencies (list-tabulate count (lambda (_) (recv)))))
      (print-milliseconds 'p50 (quantile latencies 0.5))
      (print-milliseconds 'p99 (quantile latencies 0.99))
      (print-milliseconds 'max (quantile latencies 1)))))

(match (cdr (command-line))
  (("hostile" name) (run-hostile-client (string->symbol name)))
  (("probe" seconds) (run-probe-client (car (nodes)) (string->number seconds))))
