;; A process resumes a continuation that a shared cell still holds, however many others it has stored
;; since. The control stores 100 others instead of 1,000.
;; case: severity=3 nodes=1
(define inner-count (if (get-environment-variable "CASE_CONTROL") 100 1000))

(define (store! cell procedure) (set-box! cell (procedure (unbox cell))))

(define (count-before-escape update! outer-stack inner-stack)
  (let ((counts (vector 0)))
    (call/cc
     (lambda (outer)
       (update! outer-stack (lambda (old) (cons outer old)))
       (do ((index 0 (+ index 1))) ((= index inner-count))
         (call/cc (lambda (inner)
                    (update! inner-stack (lambda (old) (cons inner old)))
                    (vector-set! counts 0 (+ (vector-ref counts 0) 1))
                    ((car (unbox inner-stack)) #f)))
         (update! inner-stack cdr))
       ((car (unbox outer-stack)) #f)
       (vector-set! counts 0 'not-escaped)))
    (vector-ref counts 0)))

(define (make-local-box)
  (let ((cell (box '()))) (await (async (lambda () (unbox cell)))) cell))
(define (make-remote-box) (await (async 'n0 (lambda () (box '())))))

(for-each
 (lambda (make-cell)
   (for-each
    (lambda (update!)
      (let* ((stack (make-cell))
             (actual (list (count-before-escape update! stack stack)
                           (count-before-escape update! (make-cell) (make-cell)))))
        (unless (equal? actual (list inner-count inner-count))
          (error "expected one count per inner continuation" actual))))
    (list store! box-update!)))
 (list make-local-box make-remote-box))
