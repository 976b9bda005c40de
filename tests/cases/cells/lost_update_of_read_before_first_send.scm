;; A store is checked against the reads that it depends on. That includes a read from before the
;; first send of the box: in a callee that then reads the box again, in a loop variable, and in the
;; test around a procedure value that first sends it. The control sends the box first.
;; case: severity=1
(define (add-and-read! total)
  (spawn-monitor (lambda () (box-add! total 100)))
  (recv (('down _ _ _) (number->string (unbox total)))))
(define (get-old-total total) (let ((old (unbox total))) (add-and-read! total) old))
(define (increment-by-callee! total) (set-box! total (+ (get-old-total total) 1)))
(define (increment-after-loop! total)
  (do ((value (unbox total) (+ value 1)) (index 0 (+ index 1)))
      ((= index 1) (await (async (lambda () (set-box! total value)))))
    (add-and-read! total)))
(define (when-idle total thunk) (when (= (unbox total) 1) (thunk)))
(define (increment-by-thunk! total)
  (when-idle total (lambda () (add-and-read! total) (set-box! total 2))))
(define (run-update update!)
  (let ((total (box 1)))
    (when (get-environment-variable "CASE_CONTROL") (await (async (lambda () total))))
    (guard (raised ((string-contains (error-object-message raised) "be lost") #f)) (update! total))
    (unbox total)))
(define totals
  (map run-update (list increment-by-callee! increment-after-loop! increment-by-thunk!)))
(unless (equal? totals '(101 101 101)) (error "expected totals of 101:" totals))
