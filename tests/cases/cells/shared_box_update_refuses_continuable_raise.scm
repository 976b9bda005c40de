;; LANG1, CELL5: `raise-continuable` returns the handler's value. In the procedure of a
;; `box-update!` it does so only until the box has been sent; then it is an error, also at the box's
;; home.
;; case: severity=3 nodes=3
(define total (box 1))
(unless (get-environment-variable "CASE_CONTROL") (await (async (lambda () (unbox total)))))
(with-exception-handler
 (lambda (raised) 10)
 (lambda () (box-update! total (lambda (old) (+ old (raise-continuable 'missing-price))))))
(unless (= (unbox total) 11) (error "expected 11, but got" (unbox total)))

(define (add-prices! handler)
  (with-exception-handler
   handler
   (lambda () (box-update! total (lambda (old) (+ old (raise-continuable 1) (raise-continuable 2)))))))

;; The handler may block.
(add-prices! (lambda (price) (sleep 0.01) price))
(unless (= (unbox total) 14) (error "expected 14, but got" (unbox total)))

;; A handler that returns from `raise` runs once.
(define call-count 0)
(guard (raised ((error? raised) #f))
  (with-exception-handler (lambda (raised) (set! call-count (+ call-count 1)))
                          (lambda () (box-update! total raise))))
(unless (= call-count 1) (error "expected one call of the handler, but got" call-count))

;; A write during the handler is not lost.
(unless (get-environment-variable "CASE_CONTROL")
  (guard (raised ((error? raised) #f))
    (add-prices! (lambda (price) (await (async (lambda () (box-add! total 100)))))))
  (unless (= (box-add! total 1) 115) (error "expected 115, but got" (unbox total))))
