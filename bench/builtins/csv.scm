;;; Usage: alate run bench/builtins/csv.scm -- PATH MEGABYTES
;;; Writes a file of daily prices to PATH, times `read-csv` on it, checks the result and deletes it.

(load "../measurement.scm")

(define path (second (command-line)))
(define target-size (* 1000000 (string->number (third (command-line)))))
(define block-row-count 20000)
(define rng (make-rng 1))

(define (make-row index)
  (append (list (format "2026-~a-~a" (+ 10 (rng-integer! rng 3)) (+ 10 (rng-integer! rng 19)))
                (format "T~a" (rng-integer! rng 5000)))
          (list-tabulate 4 (lambda (column) (/ (rng-integer! rng 5000000) 10000.0)))
          (list (rng-integer! rng 10000000))))

(define rows (list-tabulate block-row-count make-row))
(define block
  (string->utf8
   (string-concatenate (map (lambda (row) (format "~?~%" "~a,~a,~a,~a,~a,~a,~a" row)) rows))))
(define block-count (ceiling (/ target-size (bytevector-length block))))

(define (check-table table)
  (let ((first-index (* (- block-count 1) block-row-count)))
    (for-each (lambda (expected index)
                (unless (equal? expected (map (lambda (name) (table-ref table index name))
                                              (table-column-names table)))
                  (error "read-csv returned a wrong row at index" index)))
              rows
              (iota block-row-count first-index))))

(when (file-exists? path) (error "PATH already exists:" path))
(call-with-port (open-binary-output-file path)
  (lambda (port)
    (write-bytevector (string->utf8 "date,ticker,open,high,low,close,volume\n") port)
    (do ((index 0 (+ index 1))) ((= index block-count))
      (write-bytevector block port))))

(do ((run 0 (+ run 1))) ((= run 3))
  (collect-garbage)
  (let-values (((seconds table) (time-thunk (lambda () (read-csv path)))))
    (check-table table)
    (format #t "~a rows in ~,2F s: ~,0F MB/s~%" (table-row-count table) seconds
            (/ (* block-count (bytevector-length block)) seconds 1000000))))
(delete-file path)
