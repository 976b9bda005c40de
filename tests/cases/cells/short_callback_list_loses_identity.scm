;; A cell holds 20 callbacks. Each step conses one, and a remote `box-update!` deletes the oldest by
;; `eq?`. The 1,820 stores leave 21 reachable, so no element may keep a replaced list alive.
;; The control stores vectors.
;; case: severity=1 nodes=1
(define make-element
  (if (get-environment-variable "CASE_CONTROL") vector (lambda (id) (lambda () id))))
(define callbacks (await (async 'n0 (lambda () (box '())))))
(define (add-element! id) (box-update! callbacks (lambda (old) (cons (make-element id) old))))
(for-each add-element! (iota 20))
(do ((step 0 (+ step 1))) ((= step 900))
  (add-element! (+ 20 step))
  (let* ((oldest (last (unbox callbacks)))
         (remaining (box-update! callbacks (lambda (old) (delete oldest old eq?)))))
    (unless (= (length remaining) 20) (error "expected the element to be deleted at step" step))))
