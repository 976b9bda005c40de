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
