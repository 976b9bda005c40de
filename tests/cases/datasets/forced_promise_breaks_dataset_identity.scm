;; docs/sending.md: a task shares a captured dataset, also after its parent forces a promise in it.
;; case: severity=1
(define control? (get-environment-variable "CASE_CONTROL"))
(define (check-equal expected actual)
  (unless (equal? expected actual) (error "expected and actual differ:" expected actual)))
(dataset-put! 'book (cons (delay 42) (map list (iota 10000 1))))
(define book (dataset-ref 'book))
(define rows (cdr book))
(define (count-other-rows)
  (let ((excluded (last rows)))
    (length (remove (lambda (row) (eq? row excluded)) (cdr (dataset-ref 'book))))))
(check-equal 9999 (await (async count-other-rows)))
(unless control? (force (car book)))
(check-equal 9999 (await (async count-other-rows)))
