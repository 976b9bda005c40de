;; Datasets beyond memory: the rates of puts and of a scan, and the time of a map over a hot set
;; alone and during scans. Every result is checked. The arguments are the megabytes of all shards,
;; of one shard, and of the hot set:
;;   alate run --connect ADDRESS bench/storage/beyond_memory.scm 5000 10 50
(define-values (total-megabytes shard-megabytes hot-megabytes)
  (apply values (map string->number (cdr (command-line)))))
(define run-id (current-jiffy))
(define (make-names count) (map (lambda (index) (list run-id index)) (iota count)))
(define all-names (make-names (quotient total-megabytes shard-megabytes)))
(define hot-names (make-names (quotient hot-megabytes shard-megabytes)))
(define element-count (* shard-megabytes 125000))

(define (measure-seconds thunk)
  (let ((start (current-jiffy)))
    (thunk)
    (inexact (/ (- (current-jiffy) start) (jiffies-per-second)))))

(define (report-rate label thunk)
  (format #t "~a: ~a MB/s~%" label (exact (round (/ total-megabytes (measure-seconds thunk))))))

(define (put-shard name)
  (dataset-put! name (make-f64vector element-count (inexact (cadr name)))))

(define (check-means names)
  (unless (equal? (dataset-map mean names) (map (lambda (name) (inexact (cadr name))) names))
    (error "a map returned a wrong result")))

;; Repeats the map every 100 ms, until `is-done?` holds for the times so far.
(define (report-hot-maps label is-done?)
  (let loop ((times '()))
    (if (and (pair? times) (is-done? times))
        (format #t "~a: ~a maps, p50 ~,1F ms, p99 ~,1F ms~%" label (length times)
                (* 1000 (quantile times 0.5)) (* 1000 (quantile times 0.99)))
        (let ((seconds (measure-seconds (lambda () (check-means hot-names)))))
          (sleep 0.1)
          (loop (cons seconds times))))))

(define (report-idle-maps label)
  (report-hot-maps label (lambda (times) (= (length times) 30))))

(report-rate "puts" (lambda () (for-each put-shard all-names)))
(report-idle-maps "hot set, warming up")
(report-idle-maps "hot set, alone")
(report-rate "scan, alone" (lambda () (check-means all-names)))
(let ((scanner (spawn-monitor (lambda ()
                                (report-rate "scan, beside the hot set"
                                             (lambda () (check-means all-names)))))))
  (report-hot-maps "hot set, beside the scan"
                   (lambda (times)
                     (recv (('down _ _ reason) (or (eq? reason 'normal) (raise reason)))
                           (after 0 #f)))))
(dataset-retire! (list run-id))
