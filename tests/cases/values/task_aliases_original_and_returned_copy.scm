;; A task returns a copy of a list of 48 KB that it captured. A second task returns copies of the
;; original and of that copy, which must be distinct. The control's list is small.
;; case: severity=1 nodes=1
(define row-count (if (get-environment-variable "CASE_CONTROL") 100 1500))
(define (check-copies _)
  (let* ((original (map list (iota row-count)))
         (copy (await (async (lambda () original))))
         (both (await (async (lambda () (list original copy))))))
    (set-car! (first both) 'changed)
    (when (eq? (car (second both)) 'changed)
      (error "a write to the first list changed the second"))))
(for-each check-copies (iota 10))
