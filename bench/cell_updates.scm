;;; Nanoseconds per store to a variable or box, in one process: alate run bench/cell_updates.scm

(define iteration-count 20000000)
(define (add left right) (+ left right))
(define (get-weight index) (modulo index 7))
(define expected-sum
  (fold (lambda (index sum) (+ sum (get-weight index))) 0 (iota iteration-count)))

(define-syntax measure
  (syntax-rules ()
    ((_ name index update result expected)
     (let ((start (current-jiffy)))
       (do ((index 0 (+ index 1))) ((= index iteration-count)) update)
       (assert (= result expected) name)
       (format #t "~8,2F  ~a~%"
               (/ (* 1e9 (- (current-jiffy) start)) (jiffies-per-second) iteration-count)
               name)))))

(define total 0)
(measure "unshared, atomic form" index (set! total (+ total (get-weight index))) total expected-sum)
(set! total 0)
(measure "unshared, call" index (set! total (add total (get-weight index))) total expected-sum)
(let ((sum 0.0))
  (measure "unshared local, call" index (set! sum (add sum (get-weight index))) sum expected-sum))
(let ((best 0))
  (measure "unshared, guarded" index
           (let ((weight (get-weight index))) (when (>= weight best) (set! best weight))) best 6))
(let ((sum (box 0)))
  (measure "unshared box, call" index
           (set-box! sum (add (unbox sum) (get-weight index))) (unbox sum) expected-sum))
(let ((sum 0))
  (spawn (lambda () sum))
  (measure "shared, atomic form" index (set! sum (+ sum (get-weight index))) sum expected-sum)
  (measure "shared, read" index (get-weight sum) sum expected-sum)
  (set! sum 0)
  (measure "shared, call" index (set! sum (add sum (get-weight index))) sum expected-sum))
