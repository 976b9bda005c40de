;; Calls, timeouts, inspection, kills and node collections race on several workers. Each operation
;; must end with its answer or with the error that its contract allows.
(load "tests/scheme/process/support.scm")

(define names '#(first second third))

(define (serve-echo)
  (recv (('call from request) (reply from request))
        (_ #f)
        (after 0.0005 #f))
  (serve-echo))

(define (check-echo server timeout)
  (let ((request (list (gensym) (make-ref))))
    (check-equal (call server request timeout) request)))

(define (run-operation server generator)
  (case (rng-integer! generator 16)
    ((0) (let ((ref (monitor server)))
           (kill server)
           (check-true (memq (await-down ref) '(killed no-process)))))
    ((1) (check-equal (assq 'node (process-info server)) (cons 'node (current-node))))
    ((2 3) (send/ack server (gensym)))
    ((4 5) (guard (error ((timeout-error? error) #f)) (check-echo server 0.00001)))
    ((6) (let ((reason (gensym)))
           (check-equal (get-exit-reason (lambda () (send server reason) (raise reason))) reason)))
    (else (check-echo server 600))))

(define (run-client index)
  (let ((generator (make-rng 1 index)))
    (let loop ((remaining 1000))
      (let ((server (whereis (vector-ref names (rng-integer! generator 3)))))
        (cond ((= remaining 0) (send parent (drain-mailbox)))
              (server (guard (error ((no-process-error? error) #f))
                        (run-operation server generator))
                      (loop (- remaining 1)))
              (else (sleep 0.001) (loop remaining)))))))

(supervise 'one-for-one
           (map (lambda (name) (lambda () (register! name (self)) (serve-echo)))
                (vector->list names))
           1000000 0.01)
(spawn-link (lambda () (let loop () (collect-garbage) (loop))))
(do ((index 0 (+ index 1))) ((= index 16)) (spawn-link (lambda () (run-client index))))
(do ((index 0 (+ index 1))) ((= index 16)) (check-equal (recv) '()))
