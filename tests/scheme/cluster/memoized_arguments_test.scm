;; `memoize` repeats a call exactly if its argument has been modified, also if the argument moves
;; with its process, or into a segment.

(load "tests/scheme/cluster/support.scm")

(define-record-type trade (make-trade id) trade? (id trade-id))
(define (get-rate) 0.03)

(define (list-parts)
  (list 'acme "globex" '(1 2) 1.5 (expt 7 80) (gensym) (self) (make-ref) (make-trade 1) (box 1)
        (freeze (list 1)) (alist->hash-table '((rate . 1))) (string-copy "name") car
        (make-vector 2000 'quote)))

(define (check-calls part move!)
  (for-each
   (lambda (is-modified?)
     (let ((draw-number (memoize (lambda (argument) (random-real))))
           (argument (make-vector 2001 part)))
       (let ((first-result (draw-number argument)))
         (when is-modified? (vector-set! argument 1500 #f))
         (move! argument)
         (let ((second-result (draw-number argument)))
           (check-equal (list part (= first-result second-result)) (list part (not is-modified?)))
           (check-equal (draw-number argument) second-result)))))
   '(#f #t)))

(define (migrate-process! argument)
  (migrate! (get-server (if (eq? (current-node) (get-server 0)) 1 0))))
(define (share-argument! argument) (send (self) (box argument)) (recv))

(run-on (get-server 0)
        (lambda ()
          (for-each (lambda (part) (check-calls part migrate-process!))
                    (cons* get-rate (iota 100000) (list-parts)))
          (for-each (lambda (part) (check-calls part share-argument!)) (list-parts))))

;; A large argument is modified, and moves into a new segment before the next call.
(let ((sum-prices (memoize (lambda (prices) (vector-fold + 0 prices))))
      (prices (make-vector 300000 1)))
  (do ((count 0 (+ count 1))) ((= count 4))
    (check-equal (sum-prices prices) (+ 300000 count))
    (vector-set! prices (+ 2000 count) 2)
    (run-on (get-server 0) (lambda () (vector-length prices)))))

;; A small argument is part of a received list, another part of which is modified.
(let ((draw-number (memoize (lambda (trade) (random-real))))
      (trades (relay-value (map list (iota 100000)) (list (get-server 0)))))
  (let ((first-result (draw-number (first trades))) (second-result (draw-number (second trades))))
    (set-car! (second trades) 'modified)
    (check-equal (draw-number (first trades)) first-result)
    (check-equal (= (draw-number (second trades)) second-result) #f)))

;; Parts of one frozen value are replaced by those of another with the same layout.
(let* ((join-names (memoize (lambda (names) (list (vector-ref names 0) (vector-ref names 2000)))))
       (names (make-vector 2001 #f)))
  (for-each (lambda (last-name)
              (match-let (((first-name last-name) (freeze (list (string #\a) (string last-name)))))
                (vector-set! names 0 first-name)
                (vector-set! names 2000 last-name)
                (check-equal (join-names names) (list first-name last-name))))
            '(#\b #\c)))

;; One large part of an argument becomes the content of a shared cell, after a write or none.
(for-each
 (lambda (modify!)
   (let* ((draw-number (memoize (lambda (argument index) (random-real))))
          (argument (vector (make-vector 300000 (make-trade 1)) (map list (iota 20000)) (list 1)))
          (draw-numbers (lambda () (map (lambda (index) (draw-number argument index)) (iota 10))))
          (first-results (draw-numbers)))
     (when modify! (modify! argument))
     (share-argument! (vector-ref argument 0))
     (check-equal (count = first-results (draw-numbers)) (if modify! 0 10))))
 (list #f
       (lambda (argument) (vector-set! (vector-ref argument 0) 200000 #f))
       (lambda (argument) (set-car! (last (vector-ref argument 1)) #f))
       (lambda (argument) (set-car! (vector-ref argument 2) #f))))

;; A store to a cell that an argument reaches is a modification, wherever the cell's home is.
;; Each maker returns an argument and a procedure that modifies it.
(define (wrap-box wrap)
  (lambda () (let ((cell (box 1))) (values (wrap cell) (lambda () (box-add! cell 1))))))
(define argument-makers
  (list (wrap-box values)
        (wrap-box (lambda (cell) (box (list cell))))
        (wrap-box (lambda (cell) (let ((cycle (box #f))) (set-box! cycle (cons cycle cell)) cycle)))
        (wrap-box (lambda (cell) (append (iota 20000) (list cell))))
        (wrap-box (lambda (cell) (freeze (append (iota 20000) (list cell)))))
        (wrap-box (lambda (cell) (lambda () (unbox cell))))
        (lambda ()
          (let ((rates (list 1.5 "usd")))
            (values (lambda () rates) (lambda () (set! rates (cons 2.5 rates))))))))

(define (check-stores make-argument transfer)
  (match-let (((argument modify!) (transfer (call-with-values make-argument list)))
              (draw-number (memoize (lambda (argument) (random-real)))))
    (do ((count 0 (+ count 1))) ((= count 3))
      (let ((result (draw-number argument)))
        (when (= count 1) (share-argument! argument))
        (check-equal (draw-number argument) result)
        (modify!)
        (check-equal (= (draw-number argument) result) #f)))))

(for-each (lambda (make-argument)
            (check-stores make-argument values)
            (check-stores make-argument
                          (lambda (_)
                            (run-on (get-server 0)
                                    (lambda () (call-with-values make-argument list))))))
          argument-makers)

;; The content of an unshared box is modified in place.
(let* ((prices (vector 1 2))
       (source (box prices))
       (get-price (memoize (lambda (source) (vector-ref (unbox source) 0)))))
  (check-equal (get-price source) 1)
  (vector-set! prices 0 3)
  (check-equal (get-price source) 3))
