;; The risk jobs. A job is a list of slices, each (shard-index start end): a range of the positions
;; of one shard. A slice is divided into ranges, and each range is revalued by its own process.

(define (get-shard-name index) (list 'main-job positions-per-shard index))

;; Generates and stores the shards that the cluster does not have yet.
(define (publish-shards! shard-count)
  (let ((existing (make-hash-table))
        (stride (length (nodes))))
    (for-each (lambda (name) (hash-table-set! existing name #t)) (datasets))
    (for-each await
              (map (lambda (node first-index)
                     (async node
                            (lambda ()
                              (do ((index first-index (+ index stride)))
                                  ((>= index shard-count))
                                (unless (hash-table-exists? existing (get-shard-name index))
                                  (dataset-put! (get-shard-name index)
                                                (generate-shard index positions-per-shard)))))))
                   (nodes)
                   (iota stride)))
    (list stride)))

;; Returns consecutive (start . end) pairs of at most `size` elements that cover [start, end).
(define (split-range start end size)
  (if (>= start end)
      '()
      (cons (cons start (min end (+ start size))) (split-range (+ start size) end size))))

(define (sum-f64vectors vectors)
  (let* ((count (f64vector-length (car vectors)))
         (total (make-f64vector count 0.0)))
    (for-each (lambda (vector)
                (do ((index 0 (+ index 1)))
                    ((= index count))
                  (f64vector-set! total index
                                  (+ (f64vector-ref total index) (f64vector-ref vector index)))))
              vectors)
    total))

(define (concatenate-f64vectors vectors)
  (apply f64vector-append vectors))

;; Like map, with one local process per element.
(define (map-in-processes proc elements)
  (let ((parent (self))
        (results (make-vector (length elements) #f)))
    (for-each (lambda (element index)
                (spawn-link (lambda () (send parent (cons index (proc element))))))
              elements
              (iota (length elements)))
    (for-each (lambda (element) (recv ((index . result) (vector-set! results index result))))
              elements)
    (vector->list results)))

(define (get-slice-name slice) (get-shard-name (car slice)))

;; Returns one P&L vector per slice: `combine` of (revalue shard slice range) over (split slice).
;; `fan-out` selects where the process of each range is started.
(define (revalue-slices slices split revalue combine)
  (case fan-out
    ((spawn)
     (dataset-map (lambda (shard slice)
                    (combine (map-in-processes (lambda (range) (revalue shard slice range))
                                               (split slice))))
                  (map get-slice-name slices)
                  slices))
    ((nested)
     (dataset-map (lambda (shard slice)
                    (let ((ranges (split slice)))
                      (combine (dataset-map (lambda (shard range) (revalue shard slice range))
                                            (make-list (length ranges) (get-slice-name slice))
                                            ranges))))
                  (map get-slice-name slices)
                  slices))
    ((flat)
     (let* ((range-lists (map split slices))
            (task-slices (append-map (lambda (slice ranges) (make-list (length ranges) slice))
                                     slices range-lists)))
       (let loop ((results (dataset-map revalue (map get-slice-name task-slices) task-slices
                                        (concatenate range-lists)))
                  (counts (map length range-lists)))
         (if (null? counts)
             '()
             (cons (combine (take results (car counts)))
                   (loop (drop results (car counts)) (cdr counts)))))))))

;; Returns the 99% VaR, and a checksum that depends on every scenario and on their order.
(define (summarize-pnl pnl)
  (do ((index 0 (+ index 1))
       (checksum 0.0 (+ checksum (* (+ 1 (remainder index 7)) (f64vector-ref pnl index)))))
      ((= index (f64vector-length pnl)) (list (- (quantile pnl 0.01)) checksum))))

(define (run-historical-var slices positions-per-process)
  (define (split slice) (split-range (cadr slice) (caddr slice) positions-per-process))
  (define (revalue shard slice range)
    (let ((current-value (price-positions shard (car range) (cdr range) current-spot 1.0)))
      (f64vector-tabulate (lambda (day)
                            (- (price-positions shard (car range) (cdr range)
                                                (f64vector-ref (shard-spots shard) day)
                                                (f64vector-ref (shard-volatility-scales shard) day))
                               current-value))
                          historical-day-count)))
  (summarize-pnl (sum-f64vectors (revalue-slices slices split revalue sum-f64vectors))))

(define (run-monte-carlo-var slices scenarios-per-process scenario-count job-seed)
  (define (split slice) (split-range 0 scenario-count scenarios-per-process))
  (define (revalue shard slice range)
    (let* ((seed (+ job-seed (shard-index shard)))
           (start (cadr slice))
           (end (caddr slice))
           (current-value (price-positions shard start end current-spot 1.0)))
      (f64vector-tabulate (lambda (offset)
                            (let ((scenario (+ (car range) offset)))
                              (- (price-positions shard start end (draw-spot seed scenario)
                                                  (draw-volatility-scale seed scenario))
                                 current-value)))
                          (- (cdr range) (car range)))))
  (summarize-pnl (sum-f64vectors (revalue-slices slices split revalue concatenate-f64vectors))))
