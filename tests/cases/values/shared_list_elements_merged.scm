;; Distinct vectors in the content of a shared variable are distinct in what one read brings to
;; another node, so a write to one vector of a thawed copy changes no other.
;; case: nodes=2 severity=1
(define accounts '())
(define (add-account! balance) (set! accounts (cons (vector balance) accounts)))
(define (credit-accounts amount)
  (let ((copies (thaw accounts)))
    (for-each (lambda (account) (vector-set! account 0 (+ (vector-ref account 0) amount))) copies)
    (map (lambda (account) (vector-ref account 0)) copies)))

(await (async (lambda () (length accounts))))
(for-each add-account! (if (get-environment-variable "CASE_CONTROL") '(100 101 102) '(100 100 100)))

(define expected (credit-accounts 5))
(define actual (await (async (lambda () (credit-accounts 5)))))
(unless (equal? actual expected)
  (format #t "expected: ~s, as at the home of the variable~%actual: ~s~%" expected actual)
  (exit 1))
