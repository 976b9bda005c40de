;;; The service in stored_services_1.tar.xz, a stopped store on which `create-golden-service` ran.

(define-record-type holding (make-holding size) holding? (size holding-size))

;; Each must still find its state, so its encoding, digest and shard may not change.
(define golden-keys
  `(0 -1 ,(expt 2 60) ,(expt 10 30) 1/3 0.5 -0.0 #t #f () #\λ acme "acme" "λ" (acme 1 . 2.5) #(1 "a")
    ,(bytevector 1 2) ,(f64vector 1.0) ,(make-string 5000 #\k) ,(iota 300) ,@(iota 2000 1)))

(define (create-golden-service)
  (service-start! 'holdings (make-holding 1) (lambda (key state size) (values #f state)))
  (service-upgrade! 'holdings
                    (lambda (key state size)
                      (let ((new-size (+ (holding-size state) size)))
                        (values new-size (make-holding new-size)))))
  (for-each (lambda (key) (service-send 'holdings key 10)) golden-keys)
  (do ((index 0 (+ index 1))) ((= index 100)) (service-call 'holdings 'merged 1))
  (service-start! 'states #f (lambda (key state request) (values state request)))
  (service-call 'states 'small golden-keys)
  (for-each (lambda (key index) (service-send 'states index key)) golden-keys (iota 20))
  (service-start! 'dropped 0 values)
  (service-drop! 'dropped))

(define (check-golden-service)
  (for-each (lambda (key) (service-send 'holdings key 100)) golden-keys)
  (list (services)
        (= (service-sum 'holdings (lambda (key state) (holding-size state)))
           (+ (* 111 (length golden-keys)) 101))
        (equal? (service-call 'states 'small #f) golden-keys)
        (every (lambda (key index) (equal? (service-call 'states index #f) key))
               golden-keys (iota 20))))
