;; A part of a cell's content is the same object in a job that captures it, whatever its size.
;; The control reads the cell in the job.
;; case: severity=1 nodes=1
(define (make-server-box rows)
  (call (spawn-daemon 'n0 (lambda () (recv (('call from _) (reply from (box rows)))))) 'make-box))

(define (count-deleted-rows count)
  (let* ((cell (make-server-box (list-tabulate count (lambda (index) (vector index)))))
         (rows (unbox cell))
         (is-control (get-environment-variable "CASE_CONTROL")))
    (job-result
     (job-submit (list 'delete-row count)
                  (lambda ()
                    (let ((row (car (if is-control (unbox cell) rows))))
                      (- count (length (box-update! cell (lambda (old) (delete row old eq?)))))))))))

(define actual (map count-deleted-rows '(3 100 5000)))
(unless (equal? actual '(1 1 1)) (error "expected one deleted row at each size" actual))
