;; The receiver of a repeated reply imports the reads of a large snapshot lazily, and those of a small
;; one at once. Random programs must give the same outcomes with both.

(load "tests/scheme/cluster/support.scm")

(define used-cell-count 3)

(define (serve-snapshot cells request-count)
  (let ((snapshot (list->vector (map (lambda (cell) (unbox cell)) cells))))
    (let serve-request ()
      (recv (('call from 'refresh) (reply from #t) (serve-snapshot cells request-count))
            (('call from ('count index))
             (unbox request-count)
             (reply from (vector-ref snapshot index))
             (serve-request))
            (('call from index) (reply from (vector-ref snapshot index)) (serve-request))))))

(define (forward-calls)
  (recv (('call from (server index)) (reply from (call server index)) (forward-calls))))

(define (add-concurrently! cell)
  (spawn-monitor (lambda () (box-add! cell 100) #t))
  (recv (('down _ _ _) #t)))

;; No analysis follows the value through `slot`, so only the last read applies to the store.
(define slot (make-parameter #f))
(define (save-reply! server index) (vector-set! (slot) 0 (call server index)))
(define (store-saved! cell) (set-box! cell (+ (vector-ref (slot) 0) 1)))

(define (run-step rng cells servers forwarder)
  (let* ((index (rng-integer! rng used-cell-count))
         (cell (list-ref cells index))
         ;; Most calls go to two servers, and the others to more than a process keeps snapshots of.
         (server (list-ref servers (rng-integer! rng (if (= (rng-integer! rng 4) 0) 12 2)))))
    (define (repeat-call) (do ((count (rng-integer! rng 8) (- count 1))) ((= count 0)) (call server 0)))
    (case (rng-integer! rng 13)
      ((0) (add-concurrently! cell))
      ((1) (number->string (unbox cell)))
      ((2) (set-box! cell 0))
      ((3 4) (call server 'refresh) (call server 0) (repeat-call))
      ((5) (for-each (lambda (server) (call server 0) (call server 0)) servers))
      ((6) (set-box! cell (+ (call server index) 1)))
      ((7) (set-box! cell (+ (call server (list 'count index)) 1)))
      ((8) (let ((old (call server index))) (repeat-call) (set-box! cell (+ old 1))))
      ((9) (save-reply! server index) (store-saved! cell))
      ((10) (set-box! cell (+ (call forwarder (list server index)) 1)))
      ((11) (set-box! cell (+ (await (async (lambda () (call server 0) (call server 0) (call server index))))
                              1)))
      (else (repeat-call)))
    'stored))

(define (list-outcomes seed cell-count)
  (run-on (get-server 0)
          (lambda ()
            (let* ((rng (make-rng seed))
                   (cells (map box (make-list cell-count 1)))
                   (request-count (box 0))
                   (servers (list-tabulate 12 (lambda (index)
                                                (spawn (get-server (if (= index 1) 1 0))
                                                       (lambda () (serve-snapshot cells request-count))))))
                   (forwarder (spawn forward-calls)))
              ;; A server answers only after it has read the cells, so no later step races with that.
              (define (await-servers) (for-each (lambda (server) (call server 0)) servers))
              (await-servers)
              (parameterize ((slot (vector 0)))
                (let ((outcomes
                       (list-tabulate
                        120
                        (lambda (step)
                          (guard (raised ((string-contains (error-object-message raised) "be lost")
                                          'conflict))
                            (run-step rng cells servers forwarder))))))
                  (for-each (lambda (pid) (kill pid)) (cons forwarder servers))
                  (append outcomes (map unbox (take cells used-cell-count)))))))))

(do ((seed 0 (+ seed 1))) ((= seed 6))
  (let ((expected (list-outcomes seed used-cell-count)))
    (check-equal (pair? (memq 'conflict expected)) #t)
    (check-equal (list-outcomes seed 150) expected)))
