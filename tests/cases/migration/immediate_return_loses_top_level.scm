;; A process that migrates away and straight back keeps its top level: a `define` reaches the
;; procedures that it has shared, and the node does not crash.
;; case: severity=1 nodes=2 threads=2
(load "tests/scheme/check.scm")

(define (redefine-after-round-trip)
  (let* ((get-rate (eval '(begin (define rate 1) (define (get-rate) rate) get-rate)))
         (model (box (list get-rate)))
         (getters (make-vector 50000 get-rate)))
    (migrate! (self) (cadr (nodes)))
    (migrate! (self) (car (nodes)))
    (send (self) model)
    (eval '(define rate 2))
    ((vector-ref getters 0))))

(do ((round 0 (+ round 1))) ((= round 40))
  (let ((tasks (map (lambda (_) (async (car (nodes)) redefine-after-round-trip)) (iota 16))))
    (check-equal (map await tasks) (make-list 16 2))))
