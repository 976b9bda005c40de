;; CELL7, docs/shared-cells.md: a task inherits the reads behind the variables that it captures.
;; A map that may be `parallel-map`, but runs in the task itself, must not discard those reads.
;; The control calls `map` by name.
;; case: severity=1 nodes=3
(define is-control? (get-environment-variable "CASE_CONTROL"))
(define is-parallel? (get-environment-variable "USE_PARALLEL_MAP"))
(define total (box 0))
(define rate (box 2))
(await (async (lambda () (list total rate))))

(define (sum-fees sizes)
  (let ((factor (unbox rate)))
    (apply + (if is-control?
                 (map (lambda (size) (* size factor)) sizes)
                 ((if is-parallel? parallel-map map) (lambda (size) (* size factor)) sizes)))))

(guard (raised ((string-contains (error-object-message raised) "be lost") #f))
  (let ((old (unbox total)))
    (spawn-monitor 'n1 (lambda () (box-add! total 100)))
    (recv (('down _ _ _) #t))
    (await (async (lambda () (set-box! total (+ old (sum-fees '(1 2)))))))))
(unless (memv (unbox total) '(100 106))
  (error "the addition of 100 was lost; total:" (unbox total)))
