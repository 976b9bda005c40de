;; Initial margin from correlated sensitivities.
;; Style: each sensitivity is an association list.

(define sensitivities
  (map (lambda (row)
         `((bucket . ,(exact (floor (first row)))) (tenor . ,(second row)) (amount . ,(third row))))
       input-rows))

(define (get-field key sensitivity) (cdr (assq key sensitivity)))

(define (get-correlation left right)
  (let ((left-tenor (get-field 'tenor left)) (right-tenor (get-field 'tenor right)))
    (* (max 0.4 (exp (/ (* -0.03 (abs (- left-tenor right-tenor))) (min left-tenor right-tenor))))
       (if (= (get-field 'bucket left) (get-field 'bucket right)) 1 0.27))))

(define (sum-over items procedure) (fold + 0 (map procedure items)))

(define (run-kernel)
  (list (sqrt (sum-over sensitivities
                        (lambda (left)
                          (sum-over sensitivities
                                    (lambda (right)
                                      (* (get-correlation left right)
                                         (get-field 'amount left)
                                         (get-field 'amount right)))))))))
