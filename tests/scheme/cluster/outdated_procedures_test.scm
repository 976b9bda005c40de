;; After a `define`, a process cannot use a shared cell whose procedures keep the previous
;; definition, while running processes still can.

(load "tests/scheme/cluster/support.scm")

(define-syntax check-outdated
  (syntax-rules ()
    ((_ expression) (check-error-message expression "keeps the previous definition"))))

(define (get-rate) 1)
(define (compute-fee amount) (* amount (get-rate)))
(define (make-pricers) (alist->hash-table `((fee . ,(lambda () (compute-fee 10))))))
(define pricers #f)
(set! pricers (make-pricers))
(define hooks (box '()))
(define nested (box (lambda () (map (lambda (hook) (hook)) (unbox hooks)))))
(define (compute-all) (list ((hash-table-ref pricers 'fee)) ((unbox nested))))
(define server
  (spawn (get-server 0)
         (lambda () (let serve () (recv (('call from _) (reply from (compute-all)))) (serve)))))
(set-box! hooks (cons (lambda () (get-rate)) (unbox hooks)))

;; An equal definition changes nothing, and a later one is still noticed.
(define (get-rate) 1)
(check-equal (list (compute-all) (await (async compute-all))) '((10 (1)) (10 (1))))
(define (get-rate) 2)
(check-outdated (hash-table-size pricers))
(check-outdated (box-update! hooks values))
(check-equal (call server 'get) '(10 (1)))
(check-equal (run-on (get-server 1) (lambda () (compute-fee 1))) 2)

;; Each kind of send raises, also for a cell that another cell reaches, and after a `cons`.
(set! pricers (make-pricers))
(set-box! hooks (cons (lambda () 'constant) (unbox hooks)))
(for-each (lambda (send-value) (check-outdated (send-value compute-all)))
          (list spawn async
                (lambda (value) (parallel-map procedure? (list value)))
                (lambda (value) (send server (freeze (list value))))
                (lambda (value) (call server value))))

;; The error has the content, whose other parts can be stored again.
(set-box! hooks (list (guard (raised (#t (caar (error-object-irritants raised)))) (unbox hooks))
                      (lambda () (get-rate))))
(check-equal (list (compute-all) (call server 'get) (await (async compute-all)))
             (make-list 3 '(20 (constant 2))))

;; A procedure that is stored after a definition is current, whatever happens to its data.
(define rates (vector 1))
(define (get-first-rate) (vector-ref rates 0))
(set-box! hooks get-first-rate)
(define rates (vector 2))
(check-outdated (unbox hooks))
(set-box! hooks get-first-rate)
(vector-set! rates 0 3)
(check-equal ((unbox hooks)) 2)

;; The result of `freeze` is meant to keep its definitions.
(set-box! hooks (freeze compute-fee))
(define (get-rate) 3)
(check-equal ((unbox hooks) 1) 2)

;; A procedure that a task has stored is outdated too, and so is one that an older process stores.
(define spreads (vector 1))
(define model (box #f))
(define (build-model!) (set-box! model (lambda () (vector-ref spreads 0))))
(define builder
  (spawn (get-server 1) (lambda () (recv (('call from _) (reply from (build-model!)))))))
(run-on (get-server 1) build-model!)
(define spreads (vector 2))
(check-outdated (unbox model))
(check-outdated (async (lambda () (unbox model))))
(call builder 'build)
(check-outdated (unbox model))

;; Only a part of a large value that reaches the cell raises.
(define portfolio (freeze (cons (make-vector 10000 0) model)))
(check-outdated (async (lambda () (pair? portfolio))))
(check-equal (let ((sizes (car portfolio))) (await (async (lambda () (vector-length sizes))))) 10000)
(set-box! model #f)
(run-on (get-server 1) build-model!)
(vector-set! spreads 0 3)
(check-equal ((unbox model)) 2)

;; A large value that has been sent with valid cells raises once one gets an outdated procedure.
(define (get-shock) 1)
(define sent-shock (run-on (get-server 1) (lambda () (lambda () (get-shock)))))
(define (get-shock) 2)
(define (send-portfolio) (await (async (lambda () (pair? portfolio)))))
(check-equal (list (send-portfolio) (send-portfolio)) '(#t #t))
(set-box! model sent-shock)
(check-outdated (send-portfolio))

;; A cell that a task has made is a part of its result, which keeps its definitions.
(define (get-margin) 1)
(define task-model (run-on (get-server 1) (lambda () (box (lambda () (get-margin))))))
(define (get-margin) 2)
(check-equal ((unbox task-model)) 1)

;; A read of a box on another node raises if this process has stored the procedure.
(define limits (vector 1))
(define (get-limit) (* (get-margin) (vector-ref limits 0)))
(set-box! task-model get-limit)
(define limits (vector 2))
(collect-garbage)
(check-outdated (unbox task-model))
(set-box! task-model get-limit)
(define (get-margin) 3)
(collect-garbage)
(check-outdated (unbox task-model))
(set-box! task-model get-limit)
(check-equal ((unbox task-model)) 6)

;; A migration before or after the definition makes no difference.
(define (evaluate-with-migration forms)
  (run-on (get-server 0)
          (lambda ()
            (for-each (lambda (form) (eval form (interaction-environment)))
                      `((define rates (vector 1))
                        (define model (box (lambda () (vector-ref rates 0))))
                        (send (self) model)
                        ,@forms
                        (unbox model))))))
(define migration-form `(migrate! (self) ',(get-server 1)))
(check-outdated (evaluate-with-migration `(,migration-form (define rates (vector 2)))))
(check-outdated (evaluate-with-migration `((define rates (vector 2)) ,migration-form)))
(evaluate-with-migration `(,migration-form (define rates (vector 1))))

;; Each kind of send of a box on another node raises, and so does a nested task.
(define (call-task-model) ((unbox task-model)))
(define (get-margin) 4)
(check-outdated (await (async call-task-model)))
(check-outdated (await (async (lambda () (await (async call-task-model))))))
(check-outdated (parallel-map (lambda (cell) ((unbox cell))) (list task-model)))
(check-outdated (spawn call-task-model))
(check-outdated (send server task-model))

;; A task may replace its content, which the next definition outdates.
(await (async (lambda () (set-box! task-model get-limit))))
(check-equal (list (await (async call-task-model)) (call-task-model)) '(8 8))
(spawn call-task-model)
(define limits (vector 3))
(check-equal (await (async get-limit)) 12)
(check-outdated (await (async call-task-model)))
(check-outdated (call-task-model))
(define limits (vector 2))
(check-equal (list (await (async call-task-model)) (call-task-model)) '(8 8))

;; The box in a task's closure is its own state, even if it has been written.
(define (get-step) 4)
(define counter
  (run-on (get-server 1)
          (lambda ()
            (let ((state (box #f)))
              (lambda () (set-box! state (lambda () (get-step))) ((unbox state)))))))
(check-equal (counter) 4)
(define (get-step) 5)
(check-equal (list (counter) (await (async counter))) '(4 4))

;; A process accepts a definition that was restored after it started.
(define (spawn-reader)
  (let ((reader (spawn (get-server 0)
                       (lambda ()
                         (recv (('call from _) (reply from 'started)))
                         (recv (('call from _)
                                (reply from (guard (raised (#t 'raised)) (call-task-model)))))))))
    (call reader 'start)
    reader))
(define (store-in-task!) (await (async (lambda () (set-box! task-model (lambda () (get-fee)))))))
(define (get-fee) 1)
(store-in-task!)
(define (get-fee) 1)
(define (get-fee) 2)
(check-outdated (await (async call-task-model)))
(store-in-task!)
(define reader (spawn-reader))
(define (get-fee) 1)
(store-in-task!)
(check-equal (call reader 'read) 1)

;; A task detects a change of a procedure inside data, and accepts equal data.
(define fees (list (alist->hash-table (list (cons 'usd (lambda () 1))))))
(define (get-fee) ((hash-table-ref (car fees) 'usd)))
(store-in-task!)
(define fees (list (alist->hash-table (list (cons 'usd (lambda () 1))))))
(check-equal (await (async call-task-model)) 1)
(define fees (list (alist->hash-table (list (cons 'usd (lambda () 2))))))
(check-outdated (await (async call-task-model)))

;; If a task has stored the procedure, a message raises, and so does the read of a new process or
;; of its child. Both work once any process has replaced the content.
(define (get-spread) 1)
(define spread-model (run-on (get-server 1) (lambda () (box #f))))
(define (store-spread!) (set-box! spread-model (lambda () (get-spread))))
(define (read-spread) ((unbox spread-model)))
(define (call-in-child thunk)
  (define (reply-once) (recv (('call from _) (reply from (guard (raised (#t raised)) (thunk))))))
  (let ((result (call (spawn reply-once) 'run)))
    (if (error-object? result) (raise result) result)))
(define (send-spread-model) (send (spawn (lambda () (recv))) spread-model))
(await (async store-spread!))
(define (get-spread) 2)
(check-outdated (send-spread-model))
(check-outdated (call-in-child read-spread))
(check-outdated (call-in-child (lambda () (call-in-child read-spread))))
(check-outdated (call-in-child (lambda () (await (async read-spread)))))
(check-equal (call-in-child (lambda () (box? spread-model))) #t)
(call-in-child store-spread!)
(check-equal (call-in-child read-spread) 2)
(send-spread-model)
