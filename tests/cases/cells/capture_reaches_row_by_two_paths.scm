;; A task captures a row of a content twice: directly, which travels as an excerpt, and through a
;; large list, which travels whole with the segment of the rows. Its node already holds another row
;; that both have, so it copies from each of them. The task must get one object for the row.
;; The control's node holds no row.
;; case: severity=1 nodes=1
(define (make-shared-box content)
  (let ((cell (box #f)))
    (await (async 'n0 (lambda () (set-box! cell #f))))
    (set-box! cell content)
    cell))
(define rows (unbox (make-shared-box (map list (iota 5000)))))
(define reversed-rows (unbox (make-shared-box (reverse rows))))
(define holder
  (let ((row (and (not (get-environment-variable "CASE_CONTROL")) (first rows))))
    (await (async 'n0 (lambda () (box row))))))
(define results
  (let ((held-row (first rows)) (new-row (second rows)) (reversed-rows reversed-rows))
    (await (async 'n0 (lambda ()
                        (map (lambda (row) (and (memq row reversed-rows) #t))
                             (list held-row new-row)))))))
(unless (equal? results '(#t #t)) (error "expected both rows to be in the list" results))
(unbox holder)
