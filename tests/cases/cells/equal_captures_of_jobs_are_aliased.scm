;; Distinct objects stay distinct when jobs or nested tasks capture them and add them to a shared list.
;; In the control, the objects are not `equal?`.
;; case: severity=1 nodes=2
(define (select-value index) (if (get-environment-variable "CASE_CONTROL") index 0))
(define rows (await (async 'n0 (lambda () (box '())))))
(do ((index 0 (+ index 1))) ((= index 40))
  (let* ((value (select-value index))
         (first (make-vector 200 value)) (second (make-vector 200 value))
         (third (make-vector 200 value)) (large (make-list 300 value)))
    (define (add-row!) (set-box! rows (cons (list first second third large) (unbox rows))) #t)
    (if (< index 3)
        (job-result (job-submit (list 'add-row index) add-row!))
        (await (async 'n1 (lambda () (await (async 'n0 add-row!))))))))
(define object-count (length (delete-duplicates (concatenate (unbox rows)) eq?)))
(unless (= object-count 160) (error "expected 160 distinct objects" object-count))
