;; `gradient` with migration and remote cells.

(include "../check.scm")
(include "../gradient/differences.scm")

(define source (first (nodes)))
(define destination (second (nodes)))
(define parent (self))

;; A migration waits for the gradient, and then moves a process that is idle.
(let ((pid (spawn source
                  (lambda ()
                    (send parent
                          (compute-derivatives (lambda (x)
                                                 (send parent 'started)
                                                 (recv)
                                                 (send parent (current-node))
                                                 (* x x))
                                               3.0))
                    (recv)))))
  (check-equal (recv) 'started)
  (let ((migration (async (lambda () (begin (migrate! pid destination) (node-of pid))))))
    (sleep 0.2) ; The checks hold whether or not the request has arrived.
    (send pid 'continue)
    (check-equal (recv) source)
    (check-equal (recv) 6.0)
    (check-equal (await migration) destination)
    (kill pid)))

(check-error-message (await (async (lambda () (gradient (lambda (x) (migrate! destination) x) 1.0))))
                     "migrate!: a process cannot migrate itself inside gradient")

(let ((remote (spawn destination (lambda () (recv)))))
  (check-error-message (gradient (lambda (x) (send remote (list x))) 1.0) "send: a differentiated")
  (kill remote))

;; Reads of a remote cell are cached, and a change rolls the process back inside its gradient.
(let* ((setting (box 1.0))
       (task (async (lambda () (call-with-values
                         (lambda ()
                           (gradient (lambda (x)
                                       (let ((work (f64vector 0.0)))
                                         (do ((count 0 (+ count 1))) ((= count 20000))
                                           (when (= count 5000) (send parent 'reading))
                                           (f64vector-set! work 0 (+ (f64vector-ref work 0)
                                                                     (* x (unbox setting)))))
                                         (f64vector-ref work 0)))
                                     2.0))
                       list)))))
  (recv)
  (set-box! setting 3.0)
  (match-let (((value derivative) (await task)))
    (check-equal value (* 2 derivative))))
