;; A task's store of a captured read is checked, also if a variable or an `if` selects the map.
;; In the control, no other process writes the cell.
;; case: severity=1 nodes=3
(define is-control? (get-environment-variable "CASE_CONTROL"))
(define is-parallel? (not (get-environment-variable "USE_SEQUENTIAL_MAP")))
(define total (box 0))
(define (add-concurrently!)
  (spawn-monitor 'n1 (lambda () (unless is-control? (box-add! total 100))))
  (recv (('down _ _ _) #t)))
(define selected-map (if is-parallel? parallel-map map))
(define (apply-map mapper procedure items) (mapper procedure items))

(define-syntax list-failed-paths
  (syntax-rules ()
    ((_ old (name form) ...)
     (filter values
             (list (guard (raised ((string-contains (error-object-message raised) "be lost") #f))
                     (set-box! total 0)
                     (let ((old (unbox total))) (add-concurrently!) form)
                     (and (not (= (unbox total) (if is-control? 1 101))) 'name))
                   ...)))))

(define failed-paths
  (list-failed-paths old
    (inline-if ((if is-parallel? parallel-map map)
                (lambda (step) (set-box! total (+ old step))) '(1)))
    (top-level-variable (selected-map (lambda (step) (set-box! total (+ old step))) '(1)))
    (local-variable (let ((mapper (if is-parallel? parallel-map map)))
                      (mapper (lambda (step) (set-box! total (+ old step))) '(1))))
    (named-procedure (let ((store! (lambda (step) (set-box! total (+ old step)))))
                       (apply-map parallel-map store! '(1))))))
(unless (null? failed-paths) (error "paths that lose an update:" failed-paths))
