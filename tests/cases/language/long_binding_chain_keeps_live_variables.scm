;; The compiler reuses the registers of dead variables in a long chain of bindings. Seeded chains
;; with aliases, assignments, branches, loops, closures and escapes must agree with a model.
;; case: severity=1
(define variable-count 1500)
(define state 1)
(define (draw-integer bound)
  (set! state (modulo (* state 48271) 2147483647))
  (modulo state bound))
(define (get-name index) (string->symbol (format #f "value-~a" index)))
(define (add-values left right) (modulo (+ left right 1) 1000003))

;; Returns the code from the variable `index` on. `model` gets the value of each variable.
(define (make-chain index model)
  (if (= index variable-count)
      `(list ,@(map get-name (iota 15 0 100)))
      (let* ((near (- index 1 (draw-integer (min index 3))))
             (far (if (= (draw-integer 10) 0) (draw-integer index) near))
             (sum `(add-values ,(get-name near) ,(get-name far)))
             (kind (draw-integer 12)))
        (vector-set! model index (add-values (vector-ref model near) (vector-ref model far)))
        (case kind
          ((0) (vector-set! model index (vector-ref model far)))
          ((1) (vector-set! model far (vector-ref model index))))
        (let* ((rest (make-chain (+ index 1) model))
               (name (get-name index)))
          (case kind
            ((0) `(let ((,name ,(get-name far))) ,rest))
            ((1) `(let ((,name ,sum)) (set! ,(get-name far) ,name) ,rest))
            ((2) `(let ((,name ,sum)) (if (< ,name 0) (return ,(get-name far)) ,rest)))
            ((3) `(let ((,name (car (map (lambda (unused) ,sum) '(0))))) ,rest))
            ((4) `(let ((,name (do ((step 0 (+ step 1))) ((= step 2) ,sum)))) ,rest))
            (else `(let ((,name ,sum)) ,rest)))))))

(do ((seed 1 (+ seed 1))) ((> seed 3))
  (set! state seed)
  (let* ((model (make-vector variable-count 7))
         (chain (make-chain 1 model))
         (expected (map (lambda (index) (vector-ref model index)) (iota 15 0 100)))
         (run-chain
          (eval `(lambda (initial)
                   (call/cc (lambda (return)
                              (do ((round 0 (+ round 1))
                                   (results '() (cons (let ((value-0 initial)) ,chain) results)))
                                  ((= round 2) results))))))))
    (unless (equal? (run-chain 7) (list expected expected))
      (error "the chain differs from its model for the seed:" seed))))
