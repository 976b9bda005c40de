;; Compiles expressions to closures and runs them: indirect calls with many targets.
(define (compile-expression expression)
  (cond ((number? expression) (lambda (x) expression))
        ((symbol? expression) (lambda (x) x))
        (else
         (let ((left (compile-expression (cadr expression)))
               (right (compile-expression (caddr expression))))
           (case (car expression)
             ((add) (lambda (x) (+ (left x) (right x))))
             ((multiply) (lambda (x) (* (left x) (right x))))
             ((mask) (lambda (x) (bitwise-and (left x) (right x))))
             ((compose) (lambda (x) (left (right x)))))))))

(define (generate-expression depth)
  (if (< depth 1)
      'x
      `(mask (,(vector-ref '#(add multiply compose) (modulo depth 3))
              ,(generate-expression (- depth 1))
              (add ,depth ,(generate-expression (- depth 2))))
             65535)))

(define (run-kernel round-count)
  (let ((procedure (compile-expression (generate-expression 8))))
    (do ((index 0 (+ index 1)) (total 0 (+ total (procedure index))))
        ((= index round-count) total))))
