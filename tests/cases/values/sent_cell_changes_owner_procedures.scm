;; Sending a variable whose content is a list of procedures leaves the owner's list with
;; the same elements: they are still eq? to the owner's procedures, and still follow `define`.
;; case: nodes=2 severity=1
(define (get-rate) 1)
(define (compute-fee amount) (* amount (get-rate)))
(define (compute-tax amount) (* 2 amount (get-rate)))
(define charges '())
(set! charges (list compute-fee compute-tax))

(define map-procedure (if (get-environment-variable "CASE_CONTROL") map parallel-map))
(define (compute-total amount) (apply + (map (lambda (charge) (charge amount)) charges)))
(map-procedure compute-total '(1 2))

(set! charges (delete compute-tax charges eq?))
(define actual (compute-total 100))
(unless (eqv? actual 100)
  (format #t "expected: 100 after compute-tax is deleted from charges~%actual: ~s~%" actual)
  (exit 1))
