;; A cell holds 50 open orders. Each step conses one, and a remote `box-update!` deletes the oldest by
;; `eq?`. Of the 1,010 stores, 51 are reachable.
;; The control takes 100 steps.
;; case: severity=1 nodes=1
(define step-count (if (get-environment-variable "CASE_CONTROL") 100 480))
(define orders (await (async 'n0 (lambda () (box '())))))
(define (add-order! id) (box-update! orders (lambda (old) (cons (vector id) old))))
(for-each add-order! (iota 50))
(do ((step 0 (+ step 1))) ((= step step-count))
  (add-order! (+ 50 step))
  (let* ((oldest (last (unbox orders)))
         (remaining (box-update! orders (lambda (old) (delete oldest old eq?)))))
    (unless (= (length remaining) 50) (error "expected the order to be deleted at step" step))))
