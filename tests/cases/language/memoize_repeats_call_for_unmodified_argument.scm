;; `memoize` calls its procedure once for each list of `equal?` arguments. That holds for an
;; unmodified argument also after a collection and a lookup in an `eq?` table, or after a box in
;; the argument has been sent. The control omits the collection and the send.
;; case: severity=1
(define is-control (get-environment-variable "CASE_CONTROL"))
(define-record-type trade (make-trade id) trade? (id trade-id))
(define simulate-scenario (memoize (lambda (argument) (random-real))))

(define (is-stable-after-collection?)
  (let ((trades (map make-trade (iota 100))) (positions (make-hash-table eq?)))
    (for-each (lambda (trade) (hash-table-set! positions trade 1)) trades)
    (let ((first-result (simulate-scenario positions)))
      (unless is-control (collect-garbage))
      (hash-table-ref positions (car trades))
      (= first-result (simulate-scenario positions)))))

(define (is-stable-after-send?)
  (let* ((market (list (box 0))) (first-result (simulate-scenario market)))
    (unless is-control (await (async (lambda () (length market)))))
    (= first-result (simulate-scenario market))))

(define actual (list (is-stable-after-collection?) (is-stable-after-send?)))
(format #t "expected: (#t #t)~%actual: ~s~%" actual)
(exit (equal? actual '(#t #t)))
