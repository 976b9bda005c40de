;; Sharing inside one send is preserved: distinct vectors that a task captures are distinct in the task.
;; No vector is stored in a cell; the tasks only add to a counter. The control has no counter.
;; case: severity=1 nodes=1
(define progress
  (and (not (get-environment-variable "CASE_CONTROL")) (await (async 'n0 (lambda () (box 0))))))
(define (report-progress!) (when progress (box-add! progress 1)))
(send (self) (make-vector 200000 0))
(let* ((prices (recv))
       (copy-prices (lambda (index) (await (async 'n0 (lambda () (report-progress!) prices)))))
       (rows (cons prices (map copy-prices (iota 7))))
       (count-rows (lambda () (report-progress!) (length (delete-duplicates rows eq?))))
       (counts (list (count-rows) (await (async 'n0 count-rows)))))
  (unless (equal? counts '(8 8)) (error "expected 8 distinct rows in the caller and the task" counts)))
