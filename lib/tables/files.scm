;;; CSV files and histograms.

(define %io-block-size 65536)

(define (%read-remaining-bytes port)
  (let loop ((blocks '()))
    (let ((block (%read-undecoded-bytes %io-block-size port)))
      (if (eof-object? block)
          (bytevector-concatenate (reverse blocks))
          (loop (cons block blocks))))))

;; Reads into one buffer, which avoids a second copy unless the file's size is unknown or changes.
(define (%read-file-bytes path)
  (call-with-port (open-binary-input-file path)
    (lambda (port)
      (let* ((buffer (%allocate-file-buffer path)) (size (bytevector-length buffer)))
        (let loop ((start 0))
          (if (< start size)
              (let* ((end (min size (+ start %io-block-size)))
                     (count (read-bytevector! buffer port start end)))
                (if (eof-object? count) (bytevector-copy buffer 0 start) (loop (+ start count))))
              (let ((rest (%read-remaining-bytes port)))
                (if (zero? (bytevector-length rest)) buffer (bytevector-append buffer rest)))))))))

;; Reads a table from `source`, a path or an input port. The delimiter, the decimal separator, title
;; rows and each column's type are detected; an ambiguous file raises with the row and column.
;; `column-types` is an alist such as '((ticker . string)), with the types number, integer, float,
;; exact, string, symbol, boolean, date and skip. `options` is an alist of delimiter, decimal,
;; header, header-rows, skip-rows, footer-rows, total-rows and encoding. A missing number is #f.
(define (read-csv source #!optional (column-types '()) (options '()))
  (let* ((label (if (string? source) (string-append "read-csv: " source) "read-csv"))
         (bytes (%read-source-bytes 'read-csv source))
         (reader (%open-csv-reader label bytes (or column-types '()) options)))
    (let loop ()
      (cond ((%advance-csv-reader! label reader) => make-table)
            (else (loop))))))

(define (%call-with-destination caller destination procedure)
  (cond ((string? destination) (call-with-output-file destination procedure))
        ((output-port? destination) (procedure destination))
        (else (%raise-argument-error caller "a path or an output port" destination))))

;; `text` is a string, or its UTF-8.
(define (%write-text text port)
  (let ((bytes (if (string? text) (string->utf8 text) text)))
    (if (textual-port? port) (%write-utf8 bytes port) (write-bytevector bytes port))))

;; Writes `table` as CSV to `destination`, a path or an output port. #f becomes an empty field. Text
;; that a spreadsheet would evaluate as a formula gets a leading apostrophe, which `read-csv`
;; removes. A table of numbers and strings reads back equal, without options.
(define (write-csv table destination)
  (%check-table 'write-csv table)
  (let* ((columns (%table-columns table))
         (row-count (table-row-count table))
         (rows-per-block (+ 1 (quotient 4096 (+ 1 (length columns))))))
    (%call-with-destination
     'write-csv
     destination
     (lambda (port)
       (%write-text (%format-csv-header (%table-names table) columns) port)
       (do ((start 0 (+ start rows-per-block))) ((>= start row-count))
         (%write-text (%format-csv-rows columns start (min row-count (+ start rows-per-block)))
                      port))))))

;; Writes a text histogram of `numbers`, a list, vector or f64vector. Without `bin-count`, the edges
;; of the bins are round numbers.
(define (display-histogram numbers #!optional bin-count (port (current-output-port)))
  (write-string (%histogram->text numbers bin-count) port))

;; Writes a histogram of `numbers` as an SVG image to `destination`, a path or an output port.
(define (write-histogram-svg numbers destination #!optional (title "") bin-count)
  (let ((svg (histogram->svg numbers title bin-count)))
    (%call-with-destination 'write-histogram-svg
                            destination
                            (lambda (port) (%write-text svg port)))))
