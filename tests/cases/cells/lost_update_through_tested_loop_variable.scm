;; A test of a cell guards the stores of a procedure value that its branch calls, also if the
;; content reaches the test through a loop variable. The control tests the cell itself.
;; case: severity=1
(define state (box 0))
(await (async (lambda () state)))
(define (add-and-finish!)
  (spawn-monitor (lambda () (box-add! state 100)))
  (recv (('down _ _ _) (set-box! state 1))))
(define (run-when-idle thunk)
  (let loop ((content (unbox state)))
    (cond ((> content 0) (loop (unbox state)))
          ((not (get-environment-variable "CASE_CONTROL")) (thunk))
          ((= (unbox state) 0) (thunk)))))
(guard (raised ((string-contains (error-object-message raised) "be lost") #f))
  (run-when-idle add-and-finish!))
(unless (= (unbox state) 100) (error "expected a state of 100:" (unbox state)))
