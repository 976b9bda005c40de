;; No update is lost silently. A store that depends on a read of its box raises, or is atomic,
;; if another process wrote in between, also if the value reaches the store through a message or a
;; job's result. The storing process never reads the box itself.
;; case: nodes=2 severity=1
(define is-control (get-environment-variable "CASE_CONTROL"))
;; A job may only reach a box whose home is a server.
(define total (await (async (first (nodes)) (lambda () (box 0)))))
(define (get-total) (unbox total))
(define (serve-calls thunk) (recv (('call from _) (reply from (thunk)) (serve-calls thunk))))
(define writer (spawn (last (nodes)) (lambda () (serve-calls (lambda () (box-add! total 100) #t)))))
(define reader (spawn (last (nodes)) (lambda () (serve-calls get-total))))
(define (write-concurrently) (unless is-control (call writer 'write)))

(define (add-through-message!)
  (let ((old-total (call reader 'read))) (write-concurrently) (set-box! total (+ old-total 1))))

(define (add-through-job-result!)
  (job-submit 'read-total get-total)
  (let ((old-total (job-result 'read-total)))
    (write-concurrently)
    (set-box! total (+ old-total 1))))

(define (loses-update? add-one!)
  (box-swap! total 0)
  (when is-control (call writer 'write))
  (let ((is-stored (guard (raised ((and (error-object? raised) (not is-control)) #f))
                     (add-one!)
                     #t)))
    (not (eqv? (call reader 'read) (if is-stored 101 100)))))

(define failed-paths
  (filter-map (lambda (path) (and (loses-update? (cdr path)) (car path)))
              `((message . ,add-through-message!)
                (job-result . ,add-through-job-result!))))
(unless (null? failed-paths)
  (format #t "expected: a total of 101, or an error and a total of 100~%")
  (format #t "actual: a lost update through each of ~s~%" failed-paths)
  (exit 1))
