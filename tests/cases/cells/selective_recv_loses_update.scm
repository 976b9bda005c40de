;; A message gives its reads to the receiver when it is accepted, not when a `recv` skips it.
;; The control omits the `recv` that skips both messages.
;; case: severity=1 nodes=1
(define total (box 0))
(define parent (self))
(define (send-total!) (await (async (lambda () (spawn-reader!) #t))))
(define (spawn-reader!)
  (spawn-monitor (lambda () (send/ack parent (list 'total (unbox total)))))
  (recv))
(send-total!)
(await (async (lambda () (box-add! total 100) #t)))
(send-total!)
(unless (get-environment-variable "CASE_CONTROL")
  (recv ('stop (exit 1)) (after 0 #f)))
(define result
  (guard (raised ((error-object? raised) 'conflict))
    (recv (('total old) (set-box! total (+ old 1))))
    (unbox total)))
(unless (memv result '(conflict 101)) (error "expected 101 or a conflict" result))
