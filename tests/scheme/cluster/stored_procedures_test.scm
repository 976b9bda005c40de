;; A procedure in a shared cell uses the newest definitions that its caller knows.

(load "tests/scheme/cluster/support.scm")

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
(check-equal (compute-all) '(20 (2)))
(check-equal ((car (box-update! hooks values))) 2)
(check-equal (call server 'get) '(10 (1)))
(check-equal (run-on (get-server 1) (lambda () (compute-fee 1))) 2)

;; Each kind of send carries the definitions, also for a cell that another cell reaches, and after a
;; `cons`. Those of a message do not apply to the receiver's other cells.
(define (call-in-child thunk)
  (define (reply-once) (recv (('call from _) (reply from (guard (raised (#t raised)) (thunk))))))
  (let ((result (call (spawn reply-once) 'run)))
    (if (error-object? result) (raise result) result)))
(define (get-level) 1)
(define private-hooks (box (list (lambda () (get-level)))))
(define runner
  (spawn (get-server 0)
         (lambda ()
           (let serve ()
             (recv (('call from 'own) (reply from ((car (unbox private-hooks)))))
                   (('call from (thunk)) (reply from (thunk))))
             (serve)))))
(define (get-level) 2)
(define (get-rate) 4)
(set-box! hooks (cons (lambda () 'constant) (unbox hooks)))
(for-each (lambda (run-thunk) (check-equal (run-thunk compute-all) '(40 (constant 4))))
          (list call-in-child
                (lambda (thunk) (await (async thunk)))
                (lambda (thunk) (car (parallel-map (lambda (element) (element)) (list thunk))))
                (lambda (thunk) (call runner (freeze (list thunk))))
                (lambda (thunk) (call runner (list thunk)))))
(check-equal (list (call server 'get) (call runner 'own)) '((10 (constant 1)) 1))
(check-equal (call runner (list (lambda () (box? private-hooks)))) #t)
(check-equal (call runner 'own) 2)

;; The content keeps its identity, so `box-cas!` and `memq` match.
(let ((content (unbox hooks)))
  (eval '(define (get-rate) 2))
  (check-equal (list (eq? content (unbox hooks)) (box-cas! hooks content (cdr content))
                     (eq? (cadr content) (car (unbox hooks))) (compute-all))
               '(#t #t #t (20 (2)))))

;; A procedure that is stored after a definition is current, whatever happens to its data.
(define rates (vector 1))
(define (get-first-rate) (vector-ref rates 0))
(set-box! hooks get-first-rate)
(define rates (vector 2))
(check-equal ((unbox hooks)) 2)
(set-box! hooks get-first-rate)
(vector-set! rates 0 3)
(check-equal ((unbox hooks)) 2)

;; The result of `freeze` is meant to keep its definitions.
(set-box! hooks (freeze compute-fee))
(define (get-rate) 3)
(check-equal ((unbox hooks) 1) 2)

;; A procedure that a task has stored follows too, and so does one that an older process stores.
(define spreads (vector 1))
(define model (box #f))
(define (build-model!) (set-box! model (lambda () (vector-ref spreads 0))))
(define builder
  (spawn (get-server 1) (lambda () (recv (('call from _) (reply from (build-model!)))))))
(run-on (get-server 1) build-model!)
(define spreads (vector 2))
(check-equal (list ((unbox model)) (await (async (lambda () ((unbox model)))))) '(2 2))
(call builder 'build)
(check-equal ((unbox model)) 2)

;; A large value may be all that reaches the cell.
(define portfolio (freeze (cons (make-vector 10000 0) model)))
(check-equal (await (async (lambda () ((unbox (cdr portfolio)))))) 2)
(check-equal (let ((sizes (car portfolio))) (await (async (lambda () (vector-length sizes))))) 10000)
(set-box! model #f)
(run-on (get-server 1) build-model!)
(vector-set! spreads 0 3)
(check-equal ((unbox model)) 2)

;; The cells of a large value that has been sent before may have got an older procedure since.
(define (get-shock) 1)
(define sent-shock (run-on (get-server 1) (lambda () (lambda () (get-shock)))))
(define (get-shock) 7)
(define (send-portfolio) (await (async (lambda () ((unbox (cdr portfolio)))))))
(check-equal (list (send-portfolio) (send-portfolio)) '(2 2))
(set-box! model sent-shock)
(check-equal (list (send-portfolio) (sent-shock)) '(7 1))

;; The rule applies to a cell that a task has made.
(define (get-margin) 1)
(define task-model (run-on (get-server 1) (lambda () (box (lambda () (get-margin))))))
(define (get-margin) 2)
(check-equal ((unbox task-model)) 2)

;; It applies to a procedure that this process has stored in a box on another node.
(define limits (vector 1))
(define (get-limit) (* (get-margin) (vector-ref limits 0)))
(set-box! task-model get-limit)
(define limits (vector 2))
(collect-garbage)
(check-equal ((unbox task-model)) 4)
(set-box! task-model get-limit)
(define (get-margin) 3)
(collect-garbage)
(check-equal ((unbox task-model)) 6)
(set-box! task-model get-limit)
(check-equal ((unbox task-model)) 6)

;; A migration before or after the definition makes no difference.
(define (evaluate-with-migration forms)
  (run-on (get-server 0)
          (lambda ()
            (last (map-in-order (lambda (form) (eval form (interaction-environment)))
                                `((define rates (vector 1))
                                  (define model (box (lambda () (vector-ref rates 0))))
                                  (send (self) model)
                                  ,@forms
                                  ((unbox model))))))))
(define migration-form `(migrate! (self) ',(get-server 1)))
(check-equal (map evaluate-with-migration
                  `((,migration-form (define rates (vector 2)))
                    ((define rates (vector 2)) ,migration-form)
                    (,migration-form (define rates (vector 1)))))
             '(2 2 1))

;; Each kind of send of a box on another node carries small definitions, and so does a nested task.
(define (call-task-model) ((unbox task-model)))
(define (get-margin) 4)
(check-equal (list (await (async call-task-model))
                   (await (async (lambda () (await (async call-task-model)))))
                   (car (parallel-map (lambda (cell) ((unbox cell))) (list task-model)))
                   (call-in-child call-task-model)
                   (call runner (list call-task-model))
                   (cadr (box-update! task-model (lambda (model) (list model (model))))))
             (make-list 6 8))
(box-update! task-model car)

;; Without a large one, the call raises.
(define limits (make-vector 100000 5))
(check-error-message (await (async call-task-model)) "has the previous definition of limits")
(check-equal (list (call-task-model) (await (async (lambda () (procedure? (unbox task-model))))))
             '(20 #t))
(define limits (vector 2))

;; A task may replace its content, which follows the next definition.
(await (async (lambda () (set-box! task-model get-limit))))
(check-equal (list (await (async call-task-model)) (call-task-model)) '(8 8))
(spawn call-task-model)
(define limits (vector 3))
(check-equal (await (async get-limit)) 12)
(check-equal (list (await (async call-task-model)) (call-task-model)) '(12 12))
(define limits (vector 2))
(check-equal (list (await (async call-task-model)) (call-task-model)) '(8 8))

;; The rule applies to the box in a task's closure.
(define (get-step) 4)
(define counter
  (run-on (get-server 1)
          (lambda ()
            (let ((state (box #f)))
              (lambda () (set-box! state (lambda () (get-step))) ((unbox state)))))))
(check-equal (counter) 4)
(define (get-step) 5)
(check-equal (list (counter) (await (async counter))) '(5 5))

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
(check-equal (await (async call-task-model)) 2)
(store-in-task!)
(define reader (spawn-reader))
(define (get-fee) 1)
(store-in-task!)
(check-equal (call reader 'read) 1)

;; A task gets a procedure inside redefined data.
(define fees (list (alist->hash-table (list (cons 'usd (lambda () 1))))))
(define (get-fee) ((hash-table-ref (car fees) 'usd)))
(store-in-task!)
(define fees (list (alist->hash-table (list (cons 'usd (lambda () 1))))))
(check-equal (await (async call-task-model)) 1)
(define fees (list (alist->hash-table (list (cons 'usd (lambda () 2))))))
(check-equal (await (async call-task-model)) 2)

;; If a task has stored the procedure, the receiver of a message, a new process and its children get
;; the new definition.
(define (get-spread) 1)
(define spread-model (run-on (get-server 1) (lambda () (box #f))))
(define (store-spread!) (set-box! spread-model (lambda () (get-spread))))
(define (read-spread) ((unbox spread-model)))
(await (async store-spread!))
(define (get-spread) 2)
(check-equal (list (call runner (list read-spread))
                   (call-in-child read-spread)
                   (call-in-child (lambda () (call-in-child read-spread)))
                   (call-in-child (lambda () (await (async read-spread))))
                   (call runner (list (lambda () (await (async read-spread))))))
             (make-list 5 2))

;; A copy has the definitions of its moment, and the result of `thaw` follows, as for any procedure.
(define copies
  (let ((stored (unbox spread-model)))
    (list (freeze stored) (thaw stored) (deserialize (serialize stored))
          (run-on (get-server 0) (lambda () stored)))))
(check-equal (procedure-hash (unbox spread-model)) (procedure-hash (lambda () (get-spread))))
(define apply-once (memoize (lambda (thunk) (thunk))))
(check-equal (apply-once (unbox spread-model)) 2)
(define (get-spread) 3)
(check-equal (map (lambda (thunk) (thunk)) copies) '(2 3 2 2))
(check-equal (apply-once (unbox spread-model)) 3)

;; A stored procedure keeps its name, its arities and the identity of its callees.
(define (compute-sum first . rest) (apply + (get-spread) first rest))
(define (is-compute-sum? procedure) (eq? procedure compute-sum))
(define (is-get-spread? procedure) (eq? procedure get-spread))
(define overloaded (case-lambda ((x) (+ x (get-spread))) ((x y) (* x y (get-spread)))))
(define procedures (box (list compute-sum is-compute-sum? is-get-spread? overloaded)))
(send (self) procedures)
(define (get-spread) 4)
(check-equal (list (compute-sum 1) (compute-sum 1 2 3) (overloaded 1) (overloaded 2 3)
                   (is-compute-sum? (car (unbox procedures))) (is-get-spread? get-spread))
             '(5 10 5 24 #t #t))
(check-error-message (compute-sum) "compute-sum expects at least 1 argument")

;; A task gets the definitions for a stored procedure in a parameter or a weak table, and a job those
;; for a server's box.
(define current-pricer (make-parameter #f))
(define pricer-table (make-weak-table))
(send (self) pricer-table)
(weak-table-set! pricer-table 'sum (lambda () (get-spread)))
(define (get-spread) 5)
(check-equal (list (parameterize ((current-pricer (unbox spread-model)))
                     (await (async (lambda () ((current-pricer))))))
                   (await (async (lambda () ((weak-table-ref pricer-table 'sum #f)))))
                   (job-result (job-submit 'spread read-spread)))
             '(5 5 5))

;; A recursive procedure calls its new definition, and still recognizes itself.
(define (count-down count) (if (= count 0) (get-spread) (count-down (- count 1))))
(define (is-self? procedure) (and (procedure? procedure) (eq? procedure is-self?)))
(define recursive (box (list count-down is-self?)))
(send (self) recursive)
(define (call-recursive)
  (let ((content (unbox recursive))) (list ((car content) 3) ((cadr content) (cadr content)))))
(check-equal (list (call-recursive) (await (async call-recursive))) '((5 #t) (5 #t)))
(define (get-spread) 6)
(check-equal (list (call-recursive) (await (async call-recursive))) '((6 #t) (6 #t)))
(define (count-down count) 'replaced)
(check-equal (list (call-recursive) (await (async call-recursive))) '((replaced #t) (replaced #t)))
