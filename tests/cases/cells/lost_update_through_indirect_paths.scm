;; CELL7, docs/shared-cells.md: a store that depends on a read of its cell is atomic, or raises.
;; On each of these paths the store uses a stale value, and must raise.
;; case: severity=1 nodes=3
(define is-control? (get-environment-variable "CASE_CONTROL"))
(define total (box 0))
(define (add-concurrently!)
  (spawn-monitor 'n1 (lambda () (unless is-control? (box-add! total 100))))
  (recv (('down _ _ _) #t)))
(define (add-and-read!) (add-concurrently!) (unbox total))
(define set-by-clause! (case-lambda (() #f) ((value) (set-box! total value))))
(define base (make-parameter 0))
(define (store-base-in-task!) (await (async (lambda () (set-box! total (+ (base) 1))))))
(define (call-thunk thunk) (thunk))

;; Each `body` increments `total`, of which `old` is a read. Returns the names of those that lose an
;; update.
(define-syntax list-failed-paths
  (syntax-rules ()
    ((_ old (name body ...) ...)
     (filter values
             (list (guard (raised ((string-contains (error-object-message raised) "be lost") #f))
                     (set-box! total 0)
                     (let ((old (unbox total))) body ...)
                     (and (not (= (unbox total) (if is-control? 1 101))) 'name))
                   ...)))))

(define failed-paths
  (list-failed-paths old
    (case-lambda-setter (add-and-read!) (set-by-clause! (+ old 1)))
    (applied-map (add-concurrently!)
                 (apply parallel-map (list (lambda (step) (set-box! total (+ old step))) '(1))))
    (parameter-of-callee-task (parameterize ((base old)) (add-concurrently!) (store-base-in-task!)))
    (fold-before-first-send
     (let* ((cells (list (box 0))) (sum (fold (lambda (cell sum) (+ sum (unbox cell))) 1 cells)))
       (await (async (lambda () (unless is-control? (box-add! (car cells) 100)) #t)))
       (await (async (lambda () (set-box! (car cells) sum))))
       (set-box! total (unbox (car cells)))))
    (message-from-procedure-value
     (let ((parent (self)))
       (spawn (lambda () (send parent (list 'total (call-thunk (lambda () (unbox total)))))))
       (recv (('total value) (add-concurrently!) (set-box! total (+ value 1))))))))
(unless (null? failed-paths) (error "paths that lose an update:" failed-paths))
