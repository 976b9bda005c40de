;; The latency and throughput of dataset-put!. It leaves tombstones, so use a disposable cluster:
;;   alate run --connect ADDRESS bench/storage/puts.scm
(define run-id (current-jiffy))

(define (measure-seconds thunk)
  (let ((start (current-jiffy)))
    (thunk)
    (inexact (/ (- (current-jiffy) start) (jiffies-per-second)))))

(define (run-concurrently process-count proc)
  (for-each (lambda (index) (spawn-monitor (lambda () (proc index)))) (iota process-count))
  (for-each (lambda (index)
              (recv (('down _ _ reason) (unless (eq? reason 'normal) (raise reason)))))
            (iota process-count)))

(define (report-latency label value)
  (let ((seconds (map (lambda (index)
                        (measure-seconds (lambda () (dataset-put! (list run-id label index) value))))
                      (iota 200))))
    (format #t "~a: p50 ~6,2F ms, p99 ~6,2F ms~%"
            label (* 1000 (quantile seconds 0.5)) (* 1000 (quantile seconds 0.99)))))

(define (report-rate label value process-count put-count)
  (define (put-all process-index)
    (do ((index 0 (+ index 1))) ((= index put-count))
      (dataset-put! (list run-id label process-index index) value)))
  (format #t "~a: ~a puts/s~%" label
          (exact (round (/ (* process-count put-count)
                           (measure-seconds (lambda () (run-concurrently process-count put-all))))))))

(define (report-bandwidth shard-count megabytes)
  (define (put-shard index)
    (dataset-put! (list run-id 'shard index) (make-f64vector (* megabytes 125000) (inexact index))))
  (format #t "shards of ~a MB: ~a MB/s~%" megabytes
          (exact (round (/ (* shard-count megabytes)
                           (measure-seconds (lambda () (parallel-map put-shard (iota shard-count)))))))))

(report-latency "inline value" 101.5)
(report-latency "8 KB file" (make-f64vector 1000 0.5))
(report-rate "inline value" 101.5 400 50)
(report-rate "8 KB file" (make-f64vector 1000 0.5) 200 10)
(report-bandwidth 12 40)
(let ((names (list->vector (datasets (list run-id)))))
  (run-concurrently 200 (lambda (start)
                          (do ((index start (+ index 200))) ((>= index (vector-length names)))
                            (dataset-drop! (vector-ref names index))))))
