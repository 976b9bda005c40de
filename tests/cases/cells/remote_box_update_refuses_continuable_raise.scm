;; LANG1, CELL5: `raise-continuable` returns the handler's value in the update of a box whose home is
;; another node. The control updates it at its home.
;; case: severity=3 nodes=3
(define total (box 1))
(define (add-default-price!)
  (with-exception-handler
   (lambda (raised) 10)
   (lambda () (box-update! total (lambda (old) (+ old (raise-continuable 'missing-price)))))))
(await (async (if (get-environment-variable "CASE_CONTROL")
                  (current-node)
                  (car (delete (current-node) (nodes))))
              add-default-price!))
(unless (= (unbox total) 11) (error "expected 11, but got" (unbox total)))
