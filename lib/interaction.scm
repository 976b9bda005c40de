;;; Help, and the presentation of results at the REPL and in notebooks.

;; (help [name]) describes the built-in or procedure `name`, or else the REPL.
(define-syntax help
  (syntax-rules (quote)
    ((_) (write-string (%get-help-text #f)))
    ((_ (quote name)) (help name))
    ((_ name) (write-string (%get-help-text 'name)))))

;; Returns the built-in names that contain `text`, which is a string or a symbol.
(define (apropos text)
  (let ((text (if (symbol? text) (symbol->string text) text)))
    (filter (lambda (name) (string-contains (symbol->string name) text)) (%list-builtin-names))))

;;; `style` is a PresentationStyle from src/builtins/language/evaluation_channel.h.
(define (%present-results results style)
  (match (cons style results)
    (('terminal . (? table?)) (display-table results) (%report-evaluation-results (values)))
    (('notebook . (? table?)) (%report-evaluation-results (values) (%list-table-cells results)))
    (('notebook . (? string?))
     (where (string-prefix? "<svg" results))
     (%report-evaluation-results (values) results))
    (('python . _) (%report-python-result results (%make-table '() '())))
    (_ (%report-evaluation-results results))))

(define (%get-python-arguments) (%read-python-arguments (%make-table '() '())))

(define (%apply-first arguments) (apply (car arguments) (cdr arguments)))

;;; The row count, then the header and the first rows as lists of strings.
(define (%list-table-cells table)
  (cons (table-row-count table)
        (map (lambda (row) (map (lambda (cell) (if cell (format "~a" cell) "")) row))
             (cons (table-column-names table) (table->rows (table-head table 50))))))
