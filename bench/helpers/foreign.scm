;; Usage: alate run --threads N bench/helpers/foreign.scm -- LIBRARY
;; LIBRARY is built by: g++ -O2 -shared -fPIC -o LIBRARY tests/native/test_library.cpp

(include "../measurement.scm")

(define library (cadr (command-line)))
(define add (foreign-procedure library "add_doubles" '(double double) 'double))
(define compute-for (foreign-procedure library "compute_for" '(double) 'double))

(define (report label count thunk)
  (let ((times (map (lambda (_) (* (/ 1e6 count) (measure-seconds thunk))) (iota 7))))
    (format #t "~a: ~a us (best ~a)\n" label (round-to (median times)) (round-to (apply min times)))))
(define (round-to number) (/ (round (* number 1000)) 1000))

(define (compute-in-scheme microseconds)
  (let ((end (+ (get-seconds) (/ microseconds 1e6))))
    (let loop () (if (< (get-seconds) end) (loop) microseconds))))

(report "call" 20000 (lambda () (repeat-times 20000 (lambda (index) (add index 1)))))
(let ((numbers (iota 1000)))
  (report "call in a batch of 1,000"
          100000
          (lambda () (repeat-times 100 (lambda (_) (foreign-map add numbers numbers))))))
(for-each (lambda (label procedure)
            (report label 8000 (lambda () (parallel-map procedure (make-list 8000 80.)))))
          '("element of a map of native 80 us calls" "the same in Scheme")
          (list compute-for compute-in-scheme))
