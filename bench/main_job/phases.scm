;; Timestamps of a job's phases, and the measurements that phases.py needs to interpret them.
;; Timestamps travel with the results, because a message would be an effect of the task.

;; `spans` has one (node start-jiffy end-jiffy valuation-count) per block that contributed to
;; `result`. `receipt-jiffy` is when the parts of `result` had all reached the process that summed them.
(define-record-type traced-result
  (make-traced-result result spans receipt-jiffy)
  traced-result?
  (result traced-result-result)
  (spans traced-result-spans)
  (receipt-jiffy traced-result-receipt-jiffy))

(define (trace-block run-block)
  (lambda (shard block)
    (let* ((start-jiffy (current-jiffy))
           (result (run-block shard block))
           (valuation-count (* (- (block-end block) (block-start block)) (block-scenario-count block))))
      (make-traced-result result
                          (list (list (current-node) start-jiffy (current-jiffy) valuation-count))
                          #f))))

;; Returns (proc result), with the same timestamps if `result` is traced.
(define (map-result proc result)
  (if (traced-result? result)
      (make-traced-result (proc (traced-result-result result))
                          (traced-result-spans result)
                          (traced-result-receipt-jiffy result))
      (proc result)))

;; Returns (combine results), with all their spans if `results` are traced.
(define (combine-results combine results)
  (if (traced-result? (car results))
      (let ((receipt-jiffy (current-jiffy)))
        (make-traced-result (combine (map traced-result-result results))
                            (append-map traced-result-spans results)
                            receipt-jiffy))
      (combine results)))

;; Like dataset-sum, for a `run-block` that returns traced results. The sum counts equal spans.
(define (sum-traced-blocks run-block names blocks)
  (define (run-summable-block shard block)
    (let ((traced (run-block shard block)))
      (vector (traced-result-result traced)
              (alist->hash-table (map (lambda (span) (cons span 1)) (traced-result-spans traced))))))
  (let* ((sum (dataset-sum run-summable-block names blocks))
         (receipt-jiffy (current-jiffy)))
    (make-traced-result (vector-ref sum 0)
                        (append-map (lambda (entry) (make-list (cdr entry) (car entry)))
                                    (hash-table->alist (vector-ref sum 1)))
                        receipt-jiffy)))

;; Returns (node first-start last-end summed-duration valuation-count ...), with 5 fields per node.
(define (summarize-spans spans)
  (let ((summaries (make-hash-table)))
    (for-each (lambda (span)
                (match span
                  ((node start end count)
                   (match (hash-table-ref/default summaries node (list start end 0 0))
                     ((first-start last-end duration total-count)
                      (hash-table-set! summaries node
                                       (list (min first-start start) (max last-end end)
                                             (+ duration (- end start)) (+ total-count count))))))))
              spans)
    (concatenate (hash-table->alist summaries))))

;; Returns the numbers of (summarize result), followed by the fields that phases.py parses.
(define (summarize-traced-result summarize traced start-jiffy launch-jiffy)
  (let* ((numbers (summarize (traced-result-result traced)))
         (end-jiffy (current-jiffy)))
    (append numbers
            (list 'details (current-node) start-jiffy launch-jiffy
                  (traced-result-receipt-jiffy traced) end-jiffy)
            (summarize-spans (traced-result-spans traced)))))

;;; Calibration. Each procedure returns (details node field ...), and omits unreachable servers.

(define (measure-each-server measure)
  (cons 'details
        (concatenate (map-in-processes (lambda (node)
                                         (guard (raised ((node-down-error? raised) '()))
                                           (cons node (measure node))))
                                       (nodes)))))

;; Returns the result of `measure` with the least first element, of `count` calls.
(define (select-fastest count measure)
  (reduce (lambda (result best) (if (< (car result) (car best)) result best))
          #f
          (list-tabulate count (lambda (index) (measure)))))

;; The fields are the fastest round trip, its midpoint, and the server's clock then, in jiffies.
(define (measure-clocks)
  (measure-each-server
   (lambda (node)
     (let* ((count 25)
            (clock (spawn node (lambda ()
                                 (do ((index 0 (+ index 1)))
                                     ((= index count))
                                   (recv (('call caller 'time) (reply caller (current-jiffy)))))))))
       (select-fastest count
                       (lambda ()
                         (sleep (* 0.04 (random-real)))
                         (let* ((start (current-jiffy))
                                (server-jiffy (call clock 'time))
                                (round-trip (- (current-jiffy) start)))
                           (list round-trip (+ start (quotient round-trip 2)) server-jiffy))))))))

;; The field is the least time per valuation of a warm block of options, in jiffies.
(define (measure-valuation-times)
  (define position-count 100)
  (define (time-blocks)
    (let ((shard (generate-shard 0 (* 2 position-count)))
          (block (make-block 0 #f 0 position-count 0 historical-day-count))
          (revalue (make-historical-options-constant-revaluer 1.0 0)))
      (select-fastest 25
                      (lambda ()
                        (let* ((start (current-jiffy))
                               (pnl (revalue shard (shard-positions shard) block)))
                          (list (/ (inexact (- (current-jiffy) start))
                                   (* position-count (f64vector-length pnl)))))))))
  (measure-each-server (lambda (node) (await (async node time-blocks)))))
