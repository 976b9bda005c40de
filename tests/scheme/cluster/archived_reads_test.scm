;; A process archives its reads of the cells that its node does not have, once it has used thousands
;; of others. Random programs must give the same outcomes with and without those other cells.

(load "tests/scheme/cluster/support.scm")

(define used-cell-count 3)

(define (serve-cells cells)
  (recv (('call from procedure) (reply from (procedure cells)) (serve-cells cells))))

(define (fetch-cell server index) (call server (lambda (cells) (vector-ref cells index))))
(define (read-at-home server index) (call server (lambda (cells) (unbox (vector-ref cells index)))))
(define (add-at-home! server index)
  (call server (lambda (cells) (box-add! (vector-ref cells index) 100) #t)))

;; The reply carries `count` reads of cells that the caller never receives.
(define (import-other-reads server count)
  (collect-garbage)
  (call server (lambda (cells)
                 (let ((others (map box (iota count))))
                   (await (async (current-node) (lambda () (length others))))
                   (fold + 0 (map unbox others))))))

;; No analysis follows the value through `slot`, so only the last read applies to the store.
(define slot (make-parameter #f))
(define (save-value! value) (vector-set! (slot) 0 value))
(define (store-saved! cell) (set-box! cell (+ (vector-ref (slot) 0) 1)))
(define (store-value! cell value) (set-box! cell value))

(define (run-step rng server other-count)
  (define index (rng-integer! rng used-cell-count))
  (define (read-cell) (unbox (fetch-cell server index)))
  (define (interfere!)
    (when (= (rng-integer! rng 3) 0) (add-at-home! server index))
    (import-other-reads server other-count))
  (case (rng-integer! rng 9)
    ((0) (set-box! (fetch-cell server index) 0))
    ((1) (box-add! (fetch-cell server index) 1))
    ((2) (save-value! (read-cell)) (interfere!) (store-saved! (fetch-cell server index)))
    ((3) (save-value! (read-at-home server index))
         (interfere!)
         (store-saved! (fetch-cell server index)))
    ((4) (let ((old (read-cell))) (interfere!) (set-box! (fetch-cell server index) (+ old 1))))
    ((5) (let ((old (read-cell))) (interfere!) (store-value! (fetch-cell server index) (+ old 1))))
    ((6) (let ((old (await (async (current-node)
                                  (lambda ()
                                    (let ((old (read-cell)))
                                      (import-other-reads server other-count)
                                      old))))))
           (interfere!)
           (set-box! (fetch-cell server index) (+ old 1))))
    ((7) (store-saved! (fetch-cell server index)))
    (else (interfere!)))
  'stored)

(define (list-outcomes seed other-count)
  (run-on (get-server 0)
          (lambda ()
            (let ((rng (make-rng seed))
                  (server (spawn (get-server 1)
                                 (lambda ()
                                   (serve-cells (vector-map box (make-vector used-cell-count 1)))))))
              (parameterize ((slot (vector 0)))
                (let* ((outcomes
                        (list-tabulate
                         20
                         (lambda (step)
                           (guard (raised ((string-contains (error-object-message raised) "be lost")
                                           'conflict))
                             (run-step rng server other-count)))))
                       (contents (call server (lambda (cells) (vector-map unbox cells)))))
                  (kill server)
                  (cons contents outcomes)))))))

(do ((seed 0 (+ seed 1))) ((= seed 3))
  (let ((expected (list-outcomes seed 1)))
    (check-equal (pair? (memq 'conflict expected)) #t)
    (check-equal (list-outcomes seed 14000) expected)))
