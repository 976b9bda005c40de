;; Compares tasks that read an assigned setting with tasks that read a constant:
;;   alate run --nodes 3 bench/assigned_reads.scm

(define constant 0.2)
(define setting 0.0)
(set! setting 0.2)

(define-syntax measure-milliseconds
  (syntax-rules ()
    ((_ variable task-count read-count)
     (let ((start (current-second)))
       (parallel-sum (lambda (_)
                       (do ((index 0 (+ index 1)) (sum 0.0 (+ sum variable)))
                           ((= index read-count) sum)))
                     (iota task-count))
       (* 1000 (- (current-second) start))))))

(define (find-minimum thunk) (apply min (list-tabulate 5 (lambda (_) (thunk)))))

(for-each (lambda (task-count read-count)
            (format #t "~a tasks of ~a reads: constant ~,2f ms, setting ~,2f ms~%" task-count read-count
                    (find-minimum (lambda () (measure-milliseconds constant task-count read-count)))
                    (find-minimum (lambda () (measure-milliseconds setting task-count read-count)))))
          '(2000 6)
          '(1 10000))
