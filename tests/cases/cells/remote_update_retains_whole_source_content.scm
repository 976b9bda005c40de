;; A remote `box-update!` that captures one row of another cell's content transfers and keeps only
;; that row (docs/sending.md: "A small part that is sent by itself is copied").
;; The control thaws the row.
;; case: severity=2 nodes=2
(define is-control (get-environment-variable "CASE_CONTROL"))
(define (get-stat key) (cdr (assq key (node-stats 'n1))))
(define prices (await (async 'n0 (lambda () (box #f)))))
(define history (await (async 'n1 (lambda () (box '())))))
(do ((tick 0 (+ tick 1))) ((= tick 60))
  (set-box! prices (vector-tabulate (lambda (index) (list index tick)) 25000))
  (let* ((part (vector-ref (unbox prices) 500))
         (row (if is-control (thaw part) part)))
    (box-update! history (lambda (rows) (cons row rows)))))
(when (> (get-stat 'bytes-received) 2000000)
  (error "expected n1 to receive under 2 MB; received and resident bytes"
         (get-stat 'bytes-received) (get-stat 'resident-bytes)))
