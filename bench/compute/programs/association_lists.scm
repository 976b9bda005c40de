;; Lookups with assq, assv, assoc and member.
(define names (map (lambda (index) (string-append "key" (number->string index))) (iota 24)))

(define (run-kernel round-count)
  (let* ((symbols (map string->symbol names))
         (by-name (map cons names symbols))
         (by-symbol (map cons symbols (iota 24)))
         (by-index (map cons (iota 24) names)))
    (do ((index 0 (+ index 1))
         (total 0 (let* ((name (cdr (assv (modulo index 24) by-index)))
                         (symbol (cdr (assoc name by-name))))
                    (+ total (cdr (assq symbol by-symbol)) (length (member symbol symbols))))))
        ((= index round-count) total))))
