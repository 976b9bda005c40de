;; A computed store is checked against the process's last read, even if the node has collected its
;; proxy of the box, and the process has used thousands of others that the node dropped too.
;; The control keeps the proxy.
;; case: severity=1 nodes=2
(define server
  (spawn 'n1 (lambda ()
               (let ((total (box 1)))
                 (let serve-request ()
                   (recv (('call from procedure) (reply from (procedure total))))
                   (serve-request))))))
(define kept (and (get-environment-variable "CASE_CONTROL") (call server values)))
(define contents (vector 0))
(define (load-total!) (vector-set! contents 0 (unbox (call server values))))
(define (read-new-boxes)
  (for-each unbox (call server (lambda (total) (map box (iota 3000)))))
  (collect-garbage))
(load-total!)
(call server (lambda (total) (box-add! total 100) #t))
(do ((round 0 (+ round 1))) ((= round 8)) (read-new-boxes))
(define (store-total! total) (set-box! total (+ (vector-ref contents 0) 1)))
(guard (raised ((string-contains (error-object-message raised) "be lost") #f))
  (store-total! (call server values)))
(define total (call server unbox))
(unless (= total 101) (error "expected a total of 101:" total))
