;; A cell holds (curve . history), where each store replaces the curve of 24 KB and conses a number.
;; A remote read brings the content, 29 KB, and not the 299 replaced curves.
;; The control copies the history at each store.
;; case: severity=2 nodes=2
(define is-control (get-environment-variable "CASE_CONTROL"))
(define (make-state) (box (cons #f '())))
(define states (await (async 'n0 (lambda () (map (lambda (index) (make-state)) (iota 20))))))
(define (advance-state! state)
  (do ((step 0 (+ step 1))) ((= step 300))
    (box-update! state (lambda (old)
                         (cons (make-f64vector 3000 (inexact step))
                               (cons step (if is-control (list-copy (cdr old)) (cdr old))))))))
(await (async 'n0 (lambda () (for-each advance-state! states))))
(await (async 'n1 (lambda () (length (map unbox states)))))
(define (get-stat key) (cdr (assq key (node-stats 'n1))))
(when (> (get-stat 'bytes-received) 10000000)
  (error "expected n1 to receive under 10 MB; received and resident bytes"
         (get-stat 'bytes-received) (get-stat 'resident-bytes)))
