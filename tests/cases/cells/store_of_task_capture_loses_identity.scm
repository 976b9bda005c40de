;; A task adds a captured record to a shared list, finds it with memq, and removes it with eq?. The
;; control freezes the record.
;; case: severity=1 nodes=2
(define is-control? (get-environment-variable "CASE_CONTROL"))
(define-record-type book (make-book name) book? (name book-name))
(define rates-book ((if is-control? freeze values) (make-book 'rates)))
(define open-books (box '()))
(define actual
  (await (async (lambda ()
                  (set-box! open-books (list rates-book))
                  (let ((is-listed? (pair? (memq rates-book (unbox open-books)))))
                    (set-box! open-books (delete rates-book (unbox open-books) eq?))
                    (list is-listed? (length (unbox open-books))))))))
(format #t "expected: (#t 0)~%actual: ~s~%" actual)
(exit (equal? actual '(#t 0)))
