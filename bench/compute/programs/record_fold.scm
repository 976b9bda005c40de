;; Discounts bond cash flows with map, filter and fold over records.
(define-record-type flow (make-flow time amount) flow? (time flow-time) (amount flow-amount))
(define-record-type bond (make-bond rating flows) bond? (rating bond-rating) (flows bond-flows))

(define (generate-bond index)
  (make-bond (modulo index 5)
             (map (lambda (year) (make-flow (+ year 0.5) (+ 2.0 (modulo index 7)))) (iota 12))))

(define (discount-bond bond rate)
  (fold (lambda (flow total) (+ total (/ (flow-amount flow) (+ 1 (* rate (flow-time flow))))))
        0
        (bond-flows bond)))

(define (run-kernel round-count)
  (let ((bonds (map generate-bond (iota 500))))
    (fold (lambda (index total)
            (let ((rate (* index 1e-5)))
              (fold + total (map (lambda (bond) (discount-bond bond rate))
                                 (filter (lambda (bond) (< (bond-rating bond) 4)) bonds)))))
          0
          (iota round-count))))
