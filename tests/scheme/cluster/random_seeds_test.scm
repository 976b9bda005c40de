;; Seeding the default source determines the streams of later tasks and children.

(load "tests/scheme/cluster/support.scm")

(define (draw-everywhere seed)
  (random-source-pseudo-randomize! default-random-source seed 0)
  (let ((parent (self)))
    (spawn-daemon (lambda () (send parent (random-real)))))
  (cons* (receive-message)
         (run-on (current-node) random-real)
         (run-on (get-server 0) random-real)
         (run-on (get-server 0) (lambda () (await (async random-real))))
         (await (async random-real))
         (random-real)
         (append (parallel-map (lambda (index) (random-real)) (iota 20))
                 (concatenate
                  (parallel-map (lambda (index)
                                  (cons* (random-real)
                                         (run-on (get-server 1) random-real)
                                         (parallel-map (lambda (index) (random-real)) (iota 3))))
                                (iota 20))))))

(define draws (draw-everywhere 1))
(check-equal (draw-everywhere 1) draws)
(check-equal (run-on (get-server 1) (lambda () (draw-everywhere 1))) draws)
(check-equal (length (delete-duplicates (append draws (draw-everywhere 2)))) (* 2 (length draws)))

;; Starting children does not change the parent's own stream.
(check-equal (list-ref draws 5) (rng-uniform! (make-rng 1 0)))
