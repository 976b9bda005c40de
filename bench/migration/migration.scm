;; The cost of migrating a small process, beside the round trip between the same two nodes:
;;   alate run --nodes 2 --threads 1 bench/migration/migration.scm

(load "../measurement.scm")

(define repeat-count 20000)

;; The mean duration of (action index). Keeping samples would make the process large.
(define (measure-microseconds action)
  (/ (* 1e6 (measure-seconds (lambda () (repeat-times repeat-count action)))) repeat-count))

(define (measure-round-trip peer-node)
  (let* ((parent (self))
         (peer (spawn-link peer-node (lambda () (let loop () (send parent (recv)) (loop))))))
    (measure-microseconds (lambda (index)
                            (send peer index)
                            (unless (eqv? (recv) index) (error "wrong echo" index))))))

;; Each action is two migrations, so that it starts and ends on one node's clock.
(define (measure-migration peer-node)
  (define (migrate-and-check node)
    (migrate! node)
    (unless (eq? (current-node) node) (error "the process is not on" node)))
  (let ((home (current-node)))
    (/ (measure-microseconds (lambda (_) (migrate-and-check peer-node) (migrate-and-check home))) 2)))

(define (run-on-first-node measure)
  (let ((client (self)))
    (spawn-link (car (nodes)) (lambda () (send client (measure (cadr (nodes))))))
    (recv)))

(let* ((round-trip (run-on-first-node measure-round-trip))
       (migration (run-on-first-node measure-migration)))
  (display (format "round_trip_us ~a~%migration_us ~a~%" round-trip migration)))
