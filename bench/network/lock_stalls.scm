;; How long one process's messaging delays another client of the same node:
;;   alate run --nodes 2 --threads 2 bench/network/lock_stalls.scm
;; Prints each scenario's duration, and the longest round trip to the sender's node meanwhile.

(load "../measurement.scm")

(define (link-many-processes remote)
  (repeat-times 2000000 (lambda (_) (spawn-link remote (lambda () (recv))))))

(define (echo-values remote count value)
  (let* ((parent (self))
         (peer (spawn remote (lambda () (repeat-times count (lambda (_) (send parent (recv))))))))
    (repeat-times count (lambda (_)
                          (send peer (list-copy value))
                          (unless (= (length (recv)) (length value)) (error "wrong echo"))))))

(define scenarios
  `((lists_of_60_kB . ,(lambda (remote) (echo-values remote 10000 (iota 3750))))
    (lists_of_16_MB . ,(lambda (remote) (echo-values remote 10 (iota 1000000))))
    (two_million_links . ,link-many-processes)))

(define (measure-scenario name run-scenario)
  (let* ((client (self))
         (remote (cadr (nodes)))
         (echo (spawn-link (car (nodes)) (lambda () (let loop () (send client (recv)) (loop))))))
    (spawn-link (car (nodes))
                (lambda ()
                  (send client (list 'done (measure-seconds (lambda () (run-scenario remote)))))
                  (recv)))
    (let loop ((longest 0))
      (recv (('done seconds)
             (display (format "~a ~a ms, longest round trip ~a ms~%" name (round (* 1000 seconds))
                              (/ (round (* 1e4 longest)) 10))))
            (after 0.001
                   (loop (max longest
                              (measure-seconds (lambda () (send echo 'ping) (recv ('ping #t)))))))))))

(for-each (lambda (scenario) (measure-scenario (car scenario) (cdr scenario))) scenarios)
