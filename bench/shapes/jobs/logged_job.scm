;; A submitted job whose tasks each write a line to its log.

(define (compute-profits volatility)
  (define (revalue-with-log spots positions)
    (format #t "Pricing ~a positions~%" (length positions))
    (revalue-positions spots positions volatility))
  (let ((name (list 'shape-var (current-node) (current-second))))
    (job-submit name
                (lambda () (sum-vectors (dataset-map revalue-with-log dataset-names sub-books))))
    (let* ((profits (job-result name))
           (line-count (count (lambda (character) (char=? character #\newline))
                              (string->list (job-log name)))))
      (unless (= line-count underlying-count)
        (error "the line count of the job's log differs from underlying-count" line-count))
      profits)))
