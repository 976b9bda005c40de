;; The ticks of bench/main_job by themselves, with empty tasks beside them:
;;   alate run --connect HOST:PORT bench/network/one_way_ticks.scm -- PROCESSES TICKS_PER_SECOND SECONDS
;; Every feeder visits the servers in the same order. A lost or reordered tick fails the run.

(load "../measurement.scm")
(define get-monotonic-seconds get-seconds)
(define tick-order 'sorted)
(define map-in-processes map)
(load "../main_job/ticks.scm")

(define-values (process-count tick-rate duration)
  (apply values (map string->number (cdr (command-line)))))
(define warm-up-duration 2)

(define (sum-cpu-ticks)
  (apply map + (map await (map (lambda (node) (async node read-cpu-ticks)) (nodes)))))

(define (time-empty-tasks end-time)
  (do ((servers (list->vector (nodes)))
       (index 0 (+ index 1))
       (times '() (let ((node (vector-ref servers (modulo index (vector-length servers)))))
                    (cons (measure-seconds (lambda () (await (async node (lambda () #t))))) times))))
      ((>= (get-seconds) end-time) (list->f64vector times))
    (sleep (* 0.006 (random-real)))))

(define (get-bucket-quantile counts fraction)
  (let loop ((index 0) (counts counts) (remaining (* fraction (apply + counts))))
    (if (<= remaining (car counts))
        (/ (expt 1.05 index) 1e6)
        (loop (+ index 1) (cdr counts) (- remaining (car counts))))))

(define (print-quantiles name get-quantile samples)
  (for-each (lambda (percent)
              (display (format "~a_p~a_ms ~a~%" name percent
                               (/ (round (* 1e4 (get-quantile samples (/ percent 100.0)))) 10))))
            '(50 99)))

(start-live-positions! process-count run-feeder)
(sleep 1)
(start-ticks! tick-rate 0.005 (+ warm-up-duration duration) +inf.0 +inf.0)
(sleep warm-up-duration)
(let* ((initial-ticks (sum-cpu-ticks))
       (task-times (time-empty-tasks (+ (get-seconds) duration -1))))
  (display (format "busy_percent ~a~%" (compute-busy-percent initial-ticks (sum-cpu-ticks))))
  (print-quantiles 'task quantile task-times))
(match (collect-tick-reports #f)
  ((_ _ sent-count _ received-count violation-count . bucket-counts)
   (unless (and (= received-count sent-count) (zero? violation-count))
     (error "ticks were lost or reordered" sent-count received-count violation-count))
   (print-quantiles 'tick get-bucket-quantile bucket-counts)))
