;; How a million names delay other requests. It leaves tombstones, so use a disposable cluster:
;;   alate run --connect ADDRESS bench/storage/names.scm
(define run-id (current-jiffy))
(define name-count 1000000)
(define process-count 3000)

;; Runs `thunk` in another process, and meanwhile puts one small value after another.
(define (report-puts-during label thunk)
  (define start (current-second))
  (spawn-monitor thunk)
  (let loop ((index 0) (milliseconds '()))
    (recv (('down _ _ reason)
           (unless (eq? reason 'normal) (raise reason))
           (format #t "~a: ~6,1F s; other puts p50 ~6,1F ms, p99 ~6,1F ms, max ~6,1F ms~%"
                   label (- (current-second) start) (quantile milliseconds 0.5)
                   (quantile milliseconds 0.99) (quantile milliseconds 1))
           (flush-output-port))
          (after 0.002
                 (let ((put-start (current-second)))
                   (dataset-put! (list 'probe run-id label index) index)
                   (loop (+ index 1) (cons (* 1000 (- (current-second) put-start)) milliseconds)))))))

(define (for-each-name proc)
  (define (visit-names first-index)
    (do ((index first-index (+ index process-count))) ((>= index name-count))
      (proc (list run-id index))))
  (for-each (lambda (index) (spawn-monitor (lambda () (visit-names index)))) (iota process-count))
  (for-each (lambda (index)
              (recv (('down _ _ reason) (unless (eq? reason 'normal) (raise reason)))))
            (iota process-count)))

(define (check-listing expected-count)
  (let ((listed-count (await (async (lambda () (length (datasets (list run-id))))))))
    (unless (= listed-count expected-count) (error "wrong number of names" listed-count))))

(report-puts-during "no names" (lambda () (sleep 10)))
(report-puts-during "putting" (lambda () (for-each-name (lambda (name) (dataset-put! name 0)))))
(report-puts-during "live names" (lambda () (sleep 10)))
(report-puts-during "listing" (lambda () (check-listing name-count)))
(report-puts-during "dropping" (lambda () (for-each-name dataset-drop!)))
(report-puts-during "dropped names" (lambda () (check-listing 0) (sleep 10)))
