;; A store of a reply is checked against the server's reads, also if they are those of a large
;; snapshot that it has sent before, and the caller has read the cell since. The control has 10 boxes.
;; case: severity=1
(define prices (map box (iota (if (get-environment-variable "CASE_CONTROL") 10 4000))))
(define server
  (spawn (lambda ()
           (let ((snapshot (list->vector (map (lambda (price) (unbox price)) prices))))
             (let serve-request ()
               (recv (('call from index) (reply from (vector-ref snapshot index))))
               (serve-request))))))
(call server 1)
(call server 1)
(await (async (lambda () (box-add! (car prices) 100) #t)))
(number->string (unbox (car prices)))
(guard (raised ((string-contains (error-object-message raised) "be lost") #f))
  (set-box! (car prices) (+ (call server 0) 1)))
(unless (= (unbox (car prices)) 100) (error "expected a price of 100:" (unbox (car prices))))
