;; The two clients of measure_isolation.py.
;;   hostile WORKLOAD  repeats WORKLOAD until a line is read, then kills it.
;;   probe SECONDS     sends a short request every 2 ms, whether or not the last was answered.

(load "../measurement.scm")
(load "hostile_workloads.scm")

(define request-interval 0.002)

(define (print-milliseconds name seconds)
  (display (format "~a ~0,2F~%" name (* 1000 seconds)))
  (flush-output-port))

(define (kill-workload pids)
  (for-each kill pids)
  (for-each (lambda (_)
              (recv (('down _ _ 'killed) #t)
                    (('down _ _ reason) (error "the workload failed" reason))))
            pids))

(define (run-hostile-client name)
  (let ((pids (start-workload name)))
    (for-each monitor pids)
    (display "started\n")
    (flush-output-port)
    (read-line)
    (print-milliseconds 'kill (measure-seconds (lambda () (kill-workload pids))))))

(define (request-square node number)
  (let ((parent (self)))
    (spawn node (lambda () (send parent (* number number))))
    (unless (= (recv) (square number)) (error "wrong answer for" number))))

(define (run-probe-client seconds)
  (let ((parent (self))
        (servers (nodes))
        (start (get-seconds))
        (count (exact (round (/ seconds request-interval)))))
    (define (select-server index) (list-ref servers (modulo index (length servers))))
    (for-each (lambda (node) (request-square node 0)) servers)
    (repeat-times count
                  (lambda (index)
                    (sleep (- (+ start (* index request-interval)) (get-seconds)))
                    (spawn-link
                     (lambda ()
                       (send parent (measure-seconds
                                     (lambda () (request-square (select-server index) index))))))))
    (let ((latencies (list-tabulate count (lambda (_) (recv)))))
      (print-milliseconds 'p50 (quantile latencies 0.5))
      (print-milliseconds 'p99 (quantile latencies 0.99))
      (print-milliseconds 'max (quantile latencies 1)))))

(match (cdr (command-line))
  (("hostile" name) (run-hostile-client (string->symbol name)))
  (("probe" seconds) (run-probe-client (string->number seconds))))
