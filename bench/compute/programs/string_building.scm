;; Appends, converts and compares short strings.
(define (make-ticker index)
  (list->string (map char-upcase (string->list (string-append "eq-" (number->string index))))))

(define (run-kernel string-count)
  (let loop ((index 0) (previous "") (total 0))
    (if (= index string-count)
        total
        (let* ((ticker (make-ticker index))
               (digits (substring ticker 3 (string-length ticker))))
          (loop (+ index 1) ticker
                (+ total (string->number digits) (if (string<? previous ticker) 1 0)))))))
