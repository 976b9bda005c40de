;;; Runs cases.scm, and the cases that Chez Scheme lacks, from this directory. An argument selects
;;; one case.

(load "../measurement.scm")

(define (is-selected? name) (member (cdr (command-line)) (list '() (list name))))
(define (make-eqv-table) (make-hash-table eqv?))
(define (make-equal-table) (make-hash-table equal?))
(define (make-string-table) (make-hash-table string=?))

(load "cases.scm")

(define (make-positions numbers)
  (make-table `((id . ,(map (lambda (number) (format "P~a" number)) numbers))
                (desk . ,(map (lambda (number) (modulo number 10)) numbers))
                (value . ,(make-floats numbers)))))

(define (format-csv table)
  (let ((port (open-output-string)))
    (write-csv table port)
    (get-output-string port)))

(measure-case "delete-duplicates" values (lambda (items) (length (delete-duplicates items))))
(measure-case "lset-intersection" values
              (lambda (items) (length (lset-intersection eqv? items items))))
(measure-case "memoize" values (lambda (items) (sum-over (memoize -) items)))
(measure-case "standard-deviation" make-floats standard-deviation)
(measure-case "quantile" make-floats (lambda (items) (quantile items 0.01)))
(measure-case "dot-product" list->f64vector (lambda (items) (dot-product items items)))
(measure-case "histogram" make-floats (lambda (items) (string-length (histogram->svg items))))
(measure-case "table-group-by" make-positions
              (lambda (table) (length (table-group-by table 'desk))))
(measure-case "write-csv" make-positions (lambda (table) (string-length (format-csv table))))
(measure-case "read-csv" (lambda (numbers) (format-csv (make-positions numbers)))
              (lambda (text) (table-row-count (read-csv (open-input-string text)))))
