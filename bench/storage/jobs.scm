;; The latency and throughput of jobs. It leaves its jobs behind, so use a disposable cluster:
;;   alate run --connect ADDRESS bench/storage/jobs.scm
(define run-id (current-jiffy))

;; Calls `operation` with `call-count` new names from each of `process-count` processes.
(define (report-operation label operation process-count call-count)
  (define parent (self))
  (define (measure-call name)
    (let ((start (current-second)))
      (operation name)
      (* 1000 (- (current-second) start))))
  (define (measure-calls process-index)
    (send parent (map (lambda (index) (measure-call (list run-id label process-index index)))
                      (iota call-count))))
  (let* ((start (current-second))
         (pids (map (lambda (index) (spawn-link (lambda () (measure-calls index))))
                    (iota process-count)))
         (milliseconds (append-map (lambda (pid) (recv)) pids)))
    (format #t "~a: ~a/s, p50 ~6,2F ms, p99 ~6,2F ms~%" label
            (exact (round (/ (length milliseconds) (- (current-second) start))))
            (quantile milliseconds 0.5) (quantile milliseconds 0.99))))

(define (submit-job name) (job-submit name (lambda () name)))

(report-operation "submit" submit-job 1 300)
(report-operation "submit and wait" (lambda (name) (job-result (submit-job name))) 1 300)
(report-operation "concurrent submit" submit-job 400 50)
