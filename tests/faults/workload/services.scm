;;; Rounds of concurrent requests to one service, whose states are logs of unique values.

(define service-key-count 12)
(define service-worker-count 6)

(define (apply-log-request key log value)
  (let ((new-log (if value (cons value log) log)))
    (values (reverse new-log) new-log)))

(define (record-service-list! actor name)
  (record-operation! actor 'service-list (list 'service name 'key-count service-key-count)
                     (lambda ()
                       (map (lambda (pair) (list (car pair) (reverse (cdr pair))))
                            (service->alist name)))))

;; Only reads if `value` is #f.
(define (record-service-call! actor name key value)
  (record-operation! actor 'service-call (list 'service name 'key key 'value value)
                     (lambda () (service-call name key value))))

;; `requests` is a list of (key value).
(define (record-service-sends! actor name requests)
  (record-operation! actor 'service-sends (list 'service name 'requests requests)
                     (lambda ()
                       (for-each (lambda (request)
                                   (service-send name (car request) (cadr request))
                                   (sleep (draw-duration actor (/ operation-interval 4))))
                                 requests)
                       (service-flush name)
                       #t)))

(define (run-service-worker actor name number deadline)
  (define (draw-key) (draw-integer actor service-key-count))
  (define (send-requests index)
    (define (make-value offset) (+ (* 1000000 number) (* 10 index) offset))
    (case (draw-integer actor 12)
      ((0) (record-service-list! actor name))
      ((1 2 3) (record-service-call! actor name (draw-key) #f))
      ((4 5 6 7) (record-service-call! actor name (draw-key) (make-value 0)))
      (else (record-service-sends!
             actor name (map (lambda (offset) (list (draw-key) (make-value offset))) (iota 10))))))
  (repeat-until actor deadline operation-interval send-requests))

(define (run-service-round round)
  (let ((name (string->symbol (format "~a/~a" run-id (actor-name round))))
        (deadline (draw-deadline round)))
    (define (record-change! change . arguments)
      (record-operation! round 'service-change (list 'service name)
                         (lambda () (apply change name arguments) #t)))
    (define (spawn-worker number)
      (spawn-actor round (format "worker~a" number) (draw-element round all-nodes) #f
                   (lambda (actor) (run-service-worker actor name number deadline))))
    (when (record-change! service-start! '() apply-log-request)
      (let ((workers (filter-map spawn-worker (iota service-worker-count 1))))
        (sleep (draw-duration round (/ round-duration 4)))
        (record-change! service-upgrade! apply-log-request)
        (let ((reasons (await-actors round workers)))
          (record-service-list! round name)
          ;; A worker that has been reported as down may still be running.
          (when (equal? reasons (make-list service-worker-count 'normal))
            (record-change! service-drop!)))))))
