;; A cell holds 20 callbacks. Each step conses one, and a remote `box-update!` deletes the oldest by
;; `eq?`. The 1,820 stores are below the 2,000 of docs/sending.md#limits, and 21 are reachable.
;; Hash tables and promises fail too. The control stores vectors.
;; Probable cause: split_content does not split these elements off, so each keeps a replaced version
;; of the list alive, until the documented limit on references between stores applies.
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
