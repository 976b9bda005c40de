;; Putting an `equal?` value restores a dropped dataset, also if it is a ring of 5,000 elements, all
;; but one equal, that has been unrolled once. In the control, the ring has 50 elements.
;; case: severity=3
(define elements (cons 1 (make-list (if (get-environment-variable "CASE_CONTROL") 49 4999) 0)))

(dataset-put! 'ring (apply circular-list elements))
(dataset-drop! 'ring)
(dataset-put! 'ring (apply circular-list (append elements elements)))
