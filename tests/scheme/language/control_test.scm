(load "tests/scheme/check.scm")

(define events '())
(define (record-event! event) (set! events (cons event events)))
(define (take-events!) (let ((result (reverse events))) (set! events '()) result))
(define (call-with-events name thunk)
  (dynamic-wind (lambda () (record-event! `(enter ,name)))
                thunk
                (lambda () (record-event! `(exit ,name)))))

;; Re-entry shares assigned variables, and does not change earlier results of `map`.
(define (reenter-map)
  (let ((continuation #f) (results '()))
    (let ((items (map (lambda (x) (call/cc (lambda (k) (when (= x 2) (set! continuation k)) x)))
                      '(1 2 3))))
      (set! results (cons items results))
      (if (null? (cdr results)) (continuation 20) results))))
(check-equal (reenter-map) '((1 20 3) (1 2 3)))
(check-equal (call-with-values (lambda () (call/cc (lambda (k) (k 1 2)))) list) '(1 2))

;; The continuation of a top-level form includes the rest of the file.
(define pass-count 0)
(define restart (call/cc values))
(set! pass-count (+ pass-count 1))
(when (< pass-count 3) (restart restart))
(check-equal pass-count 3)

(call-with-events
 'outer
 (lambda ()
   (let ((k (call-with-events 'left (lambda () (call/cc values)))))
     (when k (call-with-events 'right (lambda () (k #f)))))))
(check-equal (take-events!) '((enter outer) (enter left) (exit left) (enter right) (exit right)
                              (enter left) (exit left) (exit outer)))

;; A guard with no matching clause raises again in the dynamic extent of the original raise.
(check-equal (with-exception-handler
              (lambda (object) (* object 2))
              (lambda ()
                (guard (object ((string? object) 'string))
                  (call-with-events 'body (lambda () (+ 1 (raise-continuable 5)))))))
             11)
(check-equal (take-events!) '((enter body) (exit body) (enter body) (exit body)))
(check-error-message (with-exception-handler values (lambda () (raise 'object))) "handler returned")
(check-equal (guard (object ((assq 'key object) => cdr)) (raise '((key . 7)))) 7)

(define (get-second-element items) (cadr items))
(check-equal (guard (error (#t (car (error-backtrace error)))) (get-second-element '(1)))
             '(get-second-element "tests/scheme/language/control_test.scm" 47))

(define scale (make-parameter 1 (lambda (value) (* value 10))))
(check-equal (list (scale) (parameterize ((scale 2)) (scale)) (scale)) '(10 20 10))
(check-equal (guard (object (#t (scale))) (parameterize ((scale 2)) (raise 'object))) 10)
(check-equal (parameterize ((scale 3)) (await (async (lambda () (scale))))) 30)

(define (count-down n) (delay-force (if (= n 0) (delay 'done) (count-down (- n 1)))))
(check-equal (force (count-down 200000)) 'done)
(let ((promise (delay (list 1))))
  (check-true (await (async (lambda () (eq? (force promise) (force promise))))))
  (check-true (eq? (force promise) (force promise))))

;; `eval` keeps the identity of embedded objects, and each process has its own definitions.
(let ((cell (box 1)))
  (check-true (eq? (eval `(,values ,cell) (environment '(scheme base))) cell)))
(check-equal (eval 'pass-count (interaction-environment)) 3)
(check-error-message (eval 'iota (environment '(scheme base))) "unbound variable")
(check-error-message (await (async (lambda () (eval 'pass-count)))) "unbound variable")
(check-equal (await (async (lambda () (eval '(define pass-count 9)) (eval 'pass-count)))) 9)
(let ((cycle (eval ''#0=(1 2 . #0#)))) (check-true (eq? cycle (cddr cycle))))

;; An escape that compiles to a jump still leaves `parameterize`.
(check-equal (list (call/cc (lambda (return) (parameterize ((scale 2)) (return (scale))))) (scale))
             '(20 10))

;; Code does not depend on whether its source has a file.
(check-equal (procedure-hash (eval '(lambda (items) (delete-duplicates items))))
             (procedure-hash (lambda (items) (delete-duplicates items))))

;; A binding replaces the one that it shadows, so a spawned process does not receive that value.
(let ((parameter (make-parameter #f))
      (content (vector 0)))
  (parameterize ((parameter (box content)))
    (parameterize ((parameter 1))
      (check-equal (await (async parameter)) 1))
    (check-true (box? (parameter))))
  (check-equal (frozen? content) #f))

;; Hot call sites that see parameters, procedures and varying numbers of values.
(let ((first (make-parameter 1)) (second (make-parameter 2.5)))
  (define (read-in-tail-position source) (source))
  (define (read-all sources) (map (lambda (source) (list (source))) sources))
  (do ((index 0 (+ index 1))) ((= index 1000))
    (check-equal (read-all (list first second (lambda () index))) `((1) (2.5) (,index)))
    (parameterize ((first index))
      (check-equal (list (first) (second)) (list index 2.5))
      (parameterize ((second #f))
        (check-equal (list (read-in-tail-position first) (apply second '())) (list index #f))))
    (let ((elements (iota (modulo index 11))))
      (check-equal (call-with-values (lambda () (apply values elements)) list) elements)
      (check-equal (call-with-values (lambda () (values index 0.5)) cons) (cons index 0.5)))))
