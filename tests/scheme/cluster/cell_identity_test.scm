;; The objects in a shared cell keep their identity on every node, and distinct ones stay distinct.

(load "tests/scheme/cluster/support.scm")

(define (make-remote-box content) (run-on (get-server 0) (lambda () (box content))))
(define (push-element! cell element) (set-box! cell (cons element (unbox cell))) #t)
(define (remove-element! cell element)
  (box-update! cell (lambda (content) (remove (lambda (other) (eq? other element)) content))))
(define (push-in-update! cell element) (box-update! cell (lambda (content) (cons element content))))
(define (push-in-task! cell element)
  (await (async (get-server 1) (lambda () (push-element! cell element)))))
(define push-procedures (list push-element! push-in-update! push-in-task!))

;; Elements of earlier reads are found in later ones, and by a remote update.
(for-each
 (lambda (push!)
   (let* ((orders (make-remote-box '()))
          (elements (map (lambda (index) (push! orders (vector 'order)) (car (unbox orders)))
                         (iota 150))))
     (check-equal (count (lambda (element) (memq element (unbox orders))) elements) 150)
     (for-each (lambda (index) (remove-element! orders (list-ref elements index))) '(0 40 40 149))
     (check-equal (length (unbox orders)) 147)))
 push-procedures)

;; Likewise an element of a literal, and one of a large content.
(for-each (lambda (make-content)
            (let* ((orders (run-on (get-server 0) (lambda () (box (make-content)))))
                   (content (unbox orders)))
              (remove-element! orders (second content))
              (check-equal (length (unbox orders)) (- (length content) 1))))
          (list (lambda () '((1) (2) (3))) (lambda () (map list (iota 50000)))))

;; Processes store their receipts of one large vector at the same time, on several nodes.
(for-each
 (lambda (push!)
   (let ((row (make-vector 140000 0)) (rows (make-remote-box '())) (parent (self)))
     (do ((index 0 (+ index 1))) ((= index 9))
       (spawn (get-server (modulo index 3)) (lambda () (push! rows row) (send parent 'stored))))
     (do ((index 0 (+ index 1))) ((= index 9)) (recv ('stored #t)))
     (check-equal (length (delete-duplicates (unbox rows) eq?)) 9)))
 push-procedures)
