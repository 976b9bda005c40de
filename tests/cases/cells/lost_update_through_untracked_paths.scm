;; CELL7, docs/shared-cells.md: a store that depends on a read of its cell is atomic, or raises.
;; On each of these paths the store uses a stale value. Each has a correct program with the same
;; data flow, which a check would reject; see journal/lost-update-pins.md.
;; case: severity=1 nodes=3
(define is-control? (get-environment-variable "CASE_CONTROL"))
(define total (box 0))
(define (add-concurrently!)
  (spawn-monitor 'n1 (lambda () (unless is-control? (box-add! total 100))))
  (recv (('down _ _ _) #t)))
(define (add-and-read!) (add-concurrently!) (unbox total))
(define (raise-total! value) (set-box! total (max (unbox total) value)))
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
    (argument-of-atomic-form (add-concurrently!) (raise-total! (+ old 1)))
    (loop-variable-in-atomic-form
     (do ((index 0 (+ index 1)) (value old (+ value 1)))
         ((= index 1) (set-box! total (max (unbox total) value)))
       (add-concurrently!)))
    (compare-and-swap-test (when (box-cas! total 0 0) (add-concurrently!) (set-box! total 1)))
    (message-from-procedure-value
     (let ((parent (self)))
       (spawn (lambda () (send parent (list 'total (call-thunk (lambda () (unbox total)))))))
       (recv (('total value) (add-and-read!) (set-box! total (+ value 1))))))))
(unless (null? failed-paths) (error "paths that lose an update:" failed-paths))
