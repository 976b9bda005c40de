;; Compares tasks that read an assigned setting with tasks that read a constant.

(define constant 0.2)
(define setting 0.0)
(set! setting 0.2)

(define-syntax define-kernels
  (syntax-rules ()
    ((_ name variable)
     (define name
       `((add 6 ,(lambda (_) (do ((index 0 (+ index 1)) (sum 0.0 (+ sum variable)))
                                 ((= index 10000000) sum))))
         (discount 6 ,(lambda (_) (do ((index 0 (+ index 1))
                                       (sum 0.0 (+ sum (exp (* -1e-6 index variable)))))
                                      ((= index 2000000) sum))))
         (one-read 2000 ,(lambda (index) (* index variable))))))))
(define-kernels constant-kernels constant)
(define-kernels setting-kernels setting)

(define (measure-milliseconds kernel)
  (match kernel
    ((_ task-count procedure)
     (let ((start (current-second)))
       (parallel-sum procedure (iota task-count))
       (* 1000 (- (current-second) start))))))

(for-each (lambda (first second)
            (let ((runs (list-tabulate 15 (lambda (_) (map measure-milliseconds (list first second))))))
              (format #t "~a: constant ~,2f ms, setting ~,2f ms~%"
                      (car first) (apply min (map car runs)) (apply min (map cadr runs)))))
          constant-kernels
          setting-kernels)
