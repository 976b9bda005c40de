;; A sample is a chain of layers around the value `end`. Its model is the list of each layer's
;; (kind . id), outermost first, which determines every observable part of it.

(define-record-type item (make-item id child) item? (id item-id) (child item-child))

(define (make-name id) (string->symbol (string-append "name-" (number->string id))))
(define (select-server id) (get-server (modulo id (length (nodes)))))

;; Lengths on both sides of the sizes at which a graph is moved and is sent as an image.
(define (select-length id) (vector-ref '#(3 9000 20000 70000 140000) (modulo id 5)))

(define (make-remote-box id content) (run-on (select-server id) (lambda () (box content))))

;; A cycle of boxes on three servers, of which only the first is returned.
(define (make-ring id child)
  (let* ((last-cell (make-remote-box id #f))
         (first-cell (make-remote-box (+ id 2) (make-remote-box (+ id 1) last-cell))))
    (set-box! last-cell (cons first-cell child))
    first-cell))

(define (wrap-layer kind id child)
  (case kind
    ((list) (list (make-name id) (number->string id) (expt id 9) '("literal") child))
    ((record) (make-item id child))
    ((cycle) (circular-list id child))
    ((frozen) (freeze (vector (make-name id) child)))
    ((closure) (lambda () (make-item id child)))
    ((new-code) ((eval `(lambda (child)
                          (define-record-type ,(make-name id) (wrap value) wrapper? (value unwrap))
                          (let ((wrapper (wrap child)))
                            (lambda () (cons '(,(make-name id)) (unwrap wrapper)))))
                       (interaction-environment))
                 child))
    ((vector) (make-vector (select-length id) (list (make-name id) '("literal") child)))
    ((long-list) (append (make-list (select-length id) id) (list (lambda () child))))
    ((floats) (cons (make-f64vector (select-length id) (inexact id)) child))
    ((hash-table) (alist->hash-table
                   (map (lambda (key) (cons (make-name key) child)) (iota 50 id))))
    ((box) (box (cons id child)))
    ((remote-box) (make-remote-box id (cons id child)))
    ((variable) (let ((content #f)) (set! content (cons id child)) (lambda () content)))
    ((task) (async (select-server id) (lambda () (cons (make-name id) child))))
    ((ring) (make-ring id child))
    ((weak-table) (let ((table (make-weak-table)) (key (box id)))
                    (weak-table-set! table key (cons key child))
                    (weak-table-set! table (box #f) child)
                    (cons table key)))))

;; Checks the outermost layer of `value`, and returns its child.
(define (unwrap-layer kind id value)
  (define (unwrap-pair pair expected) (check-equal (car pair) expected) (cdr pair))
  (define (unwrap-item item) (check-equal (item-id item) id) (item-child item))
  (case kind
    ((list) (check-equal (take value 4)
                         (list (make-name id) (number->string id) (expt id 9) '("literal")))
            (last value))
    ((record) (unwrap-item value))
    ((cycle) (check-true (eq? (cddr value) value)) (car (unwrap-pair value id)))
    ((frozen) (check-true (frozen? value)) (car (unwrap-pair (vector->list value) (make-name id))))
    ((closure) (unwrap-item (value)))
    ((new-code) (unwrap-pair (value) (list (make-name id))))
    ((vector) (let ((element (vector-ref value (- (select-length id) 1))))
                (check-true (eq? element (vector-ref value 1)))
                (check-equal (take element 2) (list (make-name id) '("literal")))
                (last element)))
    ((long-list) (check-equal (list (car value) (length value)) (list id (+ (select-length id) 1)))
                 ((last value)))
    ((floats) (check-equal (f64vector-ref (car value) (- (select-length id) 1)) (inexact id))
              (cdr value))
    ((hash-table) (hash-table-ref value (make-name (+ id 49))))
    ((box remote-box) (unwrap-pair (unbox value) id))
    ((variable) (unwrap-pair (value) id))
    ((task) (unwrap-pair (await value) (make-name id)))
    ((ring) (let ((content (unbox (unbox (unbox value)))))
              (check-true (eq? (car content) value))
              (cdr content)))
    ((weak-table) (let ((entry (weak-table-ref (car value) (cdr value) #f)))
                    (check-true (eq? (car entry) (cdr value)))
                    (cdr entry)))))

(define layer-kinds
  '(list record cycle frozen closure new-code vector long-list floats hash-table box remote-box
    variable task ring weak-table))

(define (check-sample model value)
  (check-equal (fold (lambda (layer value) (unwrap-layer (car layer) (cdr layer) value))
                     value
                     model)
               'end))
