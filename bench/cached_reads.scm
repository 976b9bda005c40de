;; Times computations that read an assigned setting, against the same with a constant.
;;   alate run --nodes 2 --threads 2 bench/cached_reads.scm
;; Prints the minimum of alternating runs, in milliseconds.

(define constant-rate 0.03)
(define assigned-rate 0.0)
(set! assigned-rate 0.03)

(define (measure-milliseconds thunk)
  (let ((start (current-jiffy)))
    (thunk)
    (/ (- (current-jiffy) start) 1000.0)))

(define (compare-times name run-with-constant run-with-setting)
  (do ((round 0 (+ round 1))
       (constant-time +inf.0 (min constant-time (measure-milliseconds run-with-constant)))
       (setting-time +inf.0 (min setting-time (measure-milliseconds run-with-setting))))
      ((= round 15)
       (unless (equal? (run-with-constant) (run-with-setting)) (error "the results differ:" name))
       (display (format "~a: constant ~a, setting ~a, ratio ~a\n" name constant-time setting-time
                        (/ (round-to-hundredths (/ setting-time constant-time)) 100.0))))))

(define (round-to-hundredths ratio) (round (* 100 ratio)))

;; `expression` is evaluated with `rate` standing for each of the two variables.
(define-syntax compare
  (syntax-rules ()
    ((_ name rate expression)
     (compare-times name
                    (let-syntax ((rate (syntax-rules () ((_) constant-rate)))) (lambda () expression))
                    (let-syntax ((rate (syntax-rules () ((_) assigned-rate)))) (lambda () expression))))))

(define-syntax sum-discounts
  (syntax-rules ()
    ((_ rate count)
     (do ((index 0 (+ index 1)) (sum 0.0 (+ sum (exp (* -1e-6 index rate))))) ((= index count) sum)))))

;; The recursion keeps it in the scalar tier.
(define-syntax sum-discounts-recursively
  (syntax-rules ()
    ((_ rate count)
     (let recur ((start 0) (end count))
       (if (= (+ start 1) end)
           (exp (* -1e-6 start rate))
           (let ((middle (quotient (+ start end) 2))) (+ (recur start middle) (recur middle end))))))))

(define (run-remotely thunk) (await (async (car (nodes)) thunk)))

(define (sum-in-processes thunk process-count)
  (let ((parent (self)))
    (do ((index 0 (+ index 1))) ((= index process-count))
      (spawn (lambda () (send parent (thunk)))))
    (do ((index 0 (+ index 1)) (sum 0.0 (+ sum (recv)))) ((= index process-count) sum))))

(compare "vectorized loop" rate (run-remotely (lambda () (sum-discounts (rate) 4000000))))
(compare "scalar recursion" rate (run-remotely (lambda () (sum-discounts-recursively (rate) 500000))))
(compare "vectorized loop at the home" rate (sum-discounts (rate) 4000000))
(compare "scalar recursion at the home" rate (sum-discounts-recursively (rate) 500000))
(compare "500 tasks" rate (parallel-sum (lambda (_) (sum-discounts (rate) 10000)) (iota 500)))
(compare "20,000 tasks that read once" rate (parallel-sum (lambda (_) (rate)) (iota 20000)))
(compare "500 processes" rate
         (run-remotely (lambda () (sum-in-processes (lambda () (sum-discounts (rate) 10000)) 500))))
(let ((counter (box 0)))
  (compare "500 tasks that bump a counter" rate
           (parallel-sum (lambda (_)
                           (let ((sum (sum-discounts (rate) 10000)))
                             (box-add! counter 1)
                             sum))
                         (iota 500))))
