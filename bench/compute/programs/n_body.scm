;; Mutates float fields of records.
(define-record-type body
  (make-body x y vx vy mass)
  body?
  (x body-x set-body-x!)
  (y body-y set-body-y!)
  (vx body-vx set-body-vx!)
  (vy body-vy set-body-vy!)
  (mass body-mass))

(define time-step 0.001)

(define (attract-body! body source)
  (let* ((dx (- (body-x source) (body-x body)))
         (dy (- (body-y source) (body-y body)))
         (distance (sqrt (+ (* dx dx) (* dy dy) 100.0)))
         (scale (/ (* time-step (body-mass source)) (* (* distance distance) distance))))
    (set-body-vx! body (+ (body-vx body) (* dx scale)))
    (set-body-vy! body (+ (body-vy body) (* dy scale)))))

(define (move-body! body)
  (set-body-x! body (+ (body-x body) (* time-step (body-vx body))))
  (set-body-y! body (+ (body-y body) (* time-step (body-vy body)))))

(define (run-kernel step-count)
  (let ((bodies (map (lambda (index)
                       (make-body (* 1.0 index) (* 1.0 (modulo (* index index) 5)) 0.0 0.0 1.5))
                     (iota 8))))
    (do ((step 0 (+ step 1))) ((= step step-count) (body-x (car bodies)))
      (for-each (lambda (body)
                  (for-each (lambda (source) (unless (eq? source body) (attract-body! body source)))
                            bodies))
                bodies)
      (for-each move-body! bodies))))
