;; The first send of a cell keeps the identity of the procedures in it, if no definition that they
;; use can change.

(load "tests/scheme/cluster/support.scm")

(define rates (vector 2))
(define (compute-fee amount) (* amount (vector-ref rates 0)))
(define (make-scaler factor) (lambda (amount) (* factor (compute-fee amount))))
(define (share-cell! cell) (run-on (get-server 1) (lambda () (box? cell))))

(define (check-identity)
  (let* ((scaler (make-scaler 3))
         (names (alist->hash-table (list (cons scaler 'scaler) (cons compute-fee 'fee)) eq?))
         (cell (box (list compute-fee scaler names))))
    (share-cell! cell)
    (check-equal (map eq? (unbox cell) (list compute-fee scaler names)) '(#t #t #t))
    (check-equal (map (lambda (key) (hash-table-ref names key)) (list scaler compute-fee))
                 '(scaler fee))
    (check-equal (run-on (get-server 1) (lambda () (list (scaler 1) ((cadr (unbox cell)) 1))))
                 '(6 6))))
(run-on (get-server 0) check-identity)
(check-identity)

;; A procedure still follows a definition that comes later in the file.
(define (get-limit) 1)
(define (double-limit) (* 2 (get-limit)))
(define (get-later-value) later-value)
(share-cell! (box double-limit))
(share-cell! (box get-later-value))
(define (get-limit) 5)
(define later-value 7)
(check-equal (list (double-limit) (get-later-value)) '(10 7))

;; A top-level procedure does not keep the rest of the content alive.
(define notes (make-weak-table))
(define (triple-limit) (* 3 (get-limit)))
(define (share-key!)
  (define key (box 0))
  (send (self) (list notes key))
  (recv)
  (weak-table-set! notes key #t)
  (send (self) (box (list key triple-limit)))
  (recv)
  #t)
(share-key!)
(collect-garbage)
(collect-garbage)
(check-equal (weak-table-count notes) 0)
(check-equal (triple-limit) 15)
