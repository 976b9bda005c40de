;; A message that is still in the mailbox does not make a plain write raise.
;; The control omits the `recv` that skips the message.
;; case: severity=3 nodes=1
(define limit (box 0))
(define parent (self))
(define-values (reader reference)
  (spawn-monitor (lambda () (sleep 0.1) (send parent (list 'limit (unbox limit))))))
(sleep 0.5)
(await (async (lambda () (box-add! limit 100) #t)))
(unless (get-environment-variable "CASE_CONTROL")
  (recv (('down _ _ reason) reason)))
(set-box! limit (length (nodes)))
(unless (= 1 (unbox limit)) (error "expected 1" (unbox limit)))
