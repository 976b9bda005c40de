;; A large content of a cell is split into segments, which preserves its sharing and its cycles.

(load "tests/scheme/cluster/support.scm")

(define (make-content length)
  (let* ((label (list (string-copy "rates") 1.5))
         (cycle (circular-list 1 2))
         (content (vector label (make-vector length label) cycle (list label) #f)))
    (vector-set! content 4 (list content))
    content))

(define (check-content content length)
  (match-let ((#(label labels cycle (same-label) (same-content)) content))
    (check-equal label '("rates" 1.5))
    (check-equal (vector-length labels) length)
    (check-equal (map eq?
                      (list label label cycle content)
                      (list same-label (vector-ref labels 0) (cddr cycle) same-content))
                 '(#t #t #t #t))
    (check-raises read-only-error? (set-car! label #f))))

(define state (run-on (get-server 0) (lambda () (box #f))))
(for-each
 (lambda (length)
   (for-each
    (lambda (writer)
      (run-on writer (lambda () (set-box! state (make-content length))))
      (for-each (lambda (reader)
                  (run-on reader (lambda ()
                                   (check-content (unbox state) length)
                                   (check-equal (eq? (vector-ref (unbox state) 0)
                                                     (vector-ref (unbox state) 0))
                                                #t))))
                (nodes))
      (check-raises (lambda (raised) (string-contains (error-object-message raised) "shared box"))
                    (run-on (get-server 0) (lambda () (set-car! (vector-ref (unbox state) 0) 1)))))
    (list (get-server 0) (get-server 1))))
 '(1 5000 300000))

;; An update keeps the identity of an element that a task has captured and stored.
(let ((book (list 'rates)))
  (await (async (get-server 1)
                (lambda ()
                  (set-box! state (list 'other book))
                  (box-update! state reverse)
                  (check-equal (eq? (car (unbox state)) book) #t)))))
