;; The owner's other references to the content of a shared cell follow its definitions.

(load "tests/scheme/cluster/support.scm")

(define (share-cell! cell) (run-on (get-server 1) (lambda () (box? cell))) cell)
(define (raises? thunk) (guard (raised ((error-object? raised) #t)) (thunk) #f))

;; Each kind of container follows, keeps its sharing, and leaves plain data in the cell.
(define-record-type instrument (make-instrument terms pricer) instrument?
  (terms get-terms) (pricer get-pricer))
(define (get-rate) 1)
(define (compute-fee amount) (* amount (get-rate)))
(define (make-scaler factor) (lambda (amount) (* factor (compute-fee amount))))
(define terms (vector 10))
(define bond (make-instrument terms (make-scaler 3)))
(define names (alist->hash-table (list (cons bond 'bond) (cons compute-fee 'fee)) eq?))
(define sent-fee (run-on (get-server 0) (lambda () (lambda () (* (vector-ref terms 0) (get-rate))))))
(define promise (delay (get-rate)))
(define parts (list bond names make-scaler sent-fee promise))
(define terms-box (box terms))
(define model (share-cell! (box (cons terms-box parts))))
(define server
  (spawn (lambda ()
           (recv (('call from _) (reply from ((get-pricer (cadr (unbox model))) 1)))))))
(define later-scaler (make-scaler 5))
(define thawed (thaw (list compute-fee)))
(define large-vector (make-vector 300000 compute-fee))
(send (self) large-vector)
(check-equal (list (vector? (recv)) (force promise) (eq? (cadddr (unbox model)) make-scaler))
             '(#t 1 #t))
(define (get-rate) 2)
(check-equal (map (lambda (pricer) (pricer 1))
                  (list compute-fee (get-pricer bond) later-scaler (car thawed)
                        (vector-ref large-vector 7)))
             '(2 6 10 2 2))
(check-equal (map (lambda (key) (hash-table-ref names key)) (list (car parts) compute-fee))
             '(bond fee))
(check-equal (eq? (get-terms bond) (unbox terms-box)) #t)
(check-equal (list (call server 'get) (sent-fee) (force promise)) '(3 10 1))
(check-equal (run-on (get-server 0) (lambda () ((get-pricer bond) 1))) 6)

;; The cell does not return objects that are no longer `eq?` to the owner's.
(define (get-rate) 1)
(check-equal (list ((get-pricer bond) 1) (raises? (lambda () (unbox model)))) '(3 #t))

;; An equal definition keeps the identity of the data, which follows a later one.
(define (get-margin) 1)
(define margins (list (lambda () (get-margin))))
(define margin-box (share-cell! (box margins)))
(define (get-margin) 1)
(define (get-margin) 1)
(check-equal (eq? margins (unbox margin-box)) #t)
(define (get-margin) 4)
(check-equal ((car margins)) 4)

;; Equal mutable data is a new binding.
(define curve (vector 1))
(define readers (vector (lambda () (vector-ref curve 0))))
(share-cell! (box readers))
(define curve (vector 1))
(vector-set! curve 0 8)
(check-equal ((vector-ref readers 0)) 8)

;; A procedure that only the stack refers to follows too, also after it has become hot.
(define shock 1)
(let ((get-shock (lambda () shock)))
  (define (sum-shocks)
    (do ((index 0 (+ index 1)) (sum 0 (+ sum (get-shock)))) ((= index 100000) sum)))
  (share-cell! (box sum-shocks))
  (check-equal (sum-shocks) 100000)
  (eval '(define shock 2))
  (check-equal (sum-shocks) 200000))

;; So does a caller that was sent before the cell.
(define (get-spread) 1)
(eval '(define (double-spread) (* 2 (get-spread))))
(define (report-spread) (list (double-spread)))
(check-equal (await (async report-spread)) '(2))
(share-cell! (box double-spread))
(collect-garbage)
(define (get-spread) 2)
(check-equal (await (async report-spread)) '(4))

;; Data that an equal definition left in the cell follows an assignment.
(define haircut 1)
(define haircuts (list (lambda () haircut)))
(share-cell! (box haircuts))
(define haircut 1)
(eval '(set! haircut 5))
(check-equal ((car haircuts)) 5)
(eval '(set! haircut 6))
(check-equal (list haircut ((car haircuts))) '(6 6))

;; Data follows each definition, wherever the migrations and collections are.
(define (evaluate-on-server forms)
  (run-on (get-server 0)
          (lambda () (last (map-in-order (lambda (form) (eval form)) forms)))))
(for-each
 (lambda (server-indexes)
   (define (make-migration index)
     `(begin (migrate! (self) ',(get-server (list-ref server-indexes index))) (collect-garbage)))
   (check-equal
    (evaluate-on-server
     `((define base 1)
       (define scale 10)
       (define terms (vector 100))
       (define (get-price) (+ base scale (vector-ref terms 0)))
       (define prices (list terms (lambda () (get-price))))
       (define names (alist->hash-table (list (cons prices 'prices)) eq?))
       (define pricers (make-vector 50000 get-price))
       (send (self) pricers)
       ,(make-migration 0)
       (define model (box prices))
       (send (self) model)
       (define base 1)
       ,(make-migration 1)
       (define base 2)
       (define first-price ((cadr prices)))
       ,(make-migration 2)
       (define scale 20)
       (list first-price ((cadr prices)) (await (async (cadr prices))) (eq? terms (car prices))
             (hash-table-ref names prices) (guard (raised (#t 'raised)) (unbox model)))))
    '(112 122 122 #t prices raised)))
 '((0 0 0) (0 0 1) (0 1 1) (0 1 0) (1 1 1) (1 0 0) (1 2 0)))
