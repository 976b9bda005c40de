;;; SRFI 48.

;; `(format [port] control argument ...)` returns the formatted string, or writes it to `port`,
;; which is #t for the current output port. Directives include ~a (display), ~s (write), ~8,2F (two
;; decimals in eight columns) and ~% (newline); `(format "~h")` lists them all.
(define (format destination . arguments)
  (cond ((string? destination) (%format destination arguments))
        ((not (and (pair? arguments) (string? (car arguments))))
         (%raise-argument-error 'format "a control string as argument 1 or 2" destination))
        ((not destination) (%format (car arguments) (cdr arguments)))
        (else (write-string (%format (car arguments) (cdr arguments))
                            (if (eq? destination #t) (current-output-port) destination)))))
