;; Usage: alate run every_procedure.scm -- NAME...
;; Calls each procedure on combinations of arguments with derivatives. Where a plain call succeeds,
;; it must either raise, or give the plain result and its finite differences. Prints the names of
;; the procedures that have raised.

(include "differences.scm")

;; Each makes a fresh argument from the point. The first differentiated-count depend on it.
(define argument-makers
  (list (lambda (x y) x)
        (lambda (x y) (list y x 0.6))
        (lambda (x y) (vector y x 0.6))
        (lambda (x y) (f64vector y x 0.6))
        (lambda (x y) (list (list (+ y 2) x) (list x y)))
        (lambda (x y) (box y))
        (lambda (x y) (* x 0.0))
        (lambda (x y) 0.0)
        (lambda (x y) 1)
        (lambda (x y) (f64vector 0.1 0.5 2.0))
        (lambda (x y) +)
        (lambda (x y) (make-hash-table))))
(define differentiated-count 7)
(define point '(0.37 1.21))

(define (list-combinations count)
  (if (= count 0)
      '(())
      (append-map (lambda (rest) (map (lambda (index) (cons index rest))
                                      (iota (length argument-makers))))
                  (list-combinations (- count 1)))))

(define combinations
  (filter (lambda (indexes) (< (apply min indexes) differentiated-count))
          (append-map list-combinations '(1 2 3))))

;; Returns the leaves of the results, and of the arguments after the call.
(define (list-outcome procedure indexes point)
  (let* ((arguments (map (lambda (index) (apply (list-ref argument-makers index) point)) indexes))
         (results (call-with-values (lambda () (apply procedure arguments)) list)))
    (append-map (lambda (leaf)
                  (cond ((box? leaf) (list-leaves (unbox leaf)))
                        ((hash-table? leaf) (list-leaves (hash-table->alist leaf)))
                        ((or (number? leaf) (boolean? leaf) (string? leaf) (bytevector? leaf))
                         (list leaf))
                        (else '())))
                (list-leaves (list results arguments)))))

(define (try-call thunk) (guard (raised (#t #f)) (thunk)))

;; Returns whether the call has raised because of a derivative.
(define (check-call name procedure indexes)
  (define (call-at point) (list-outcome procedure indexes point))
  (let ((expected (try-call (lambda () (call-at point)))) (actual #f))
    (and expected
         (equal? expected (try-call (lambda () (call-at point))))
         (guard (raised ((and (not actual) (error-object? raised))
                         (let ((text (format "~a ~a" (error-object-message raised)
                                             (error-object-irritants raised))))
                           (or (string-contains text "differentiated")
                               (string-contains text "derivative")
                               (error "an unclear error" name indexes text)))))
           (let ((derivatives (compute-derivatives (lambda (point)
                                                     (set! actual (call-at point))
                                                     (compute-weighted-sum actual))
                                                   point)))
             (unless (equal? actual expected) (error "a wrong result" name indexes actual expected))
             (check-finite-differences (list name indexes) call-at derivatives))
           #f))))

;; Ties, jumps and poles have no derivative to compare with.
(define (check-finite-differences label call-at derivatives)
  (define (estimate-at-step index step)
    (try-call (lambda ()
                (estimate-derivative (lambda (point) (compute-weighted-sum (call-at point)))
                                     point index step))))
  (for-each (lambda (derivative index)
              (let ((coarse (estimate-at-step index 1e-5)) (fine (estimate-at-step index 1e-6)))
                (when (and coarse fine (close? coarse fine 1e-6) (not (close? derivative fine 1e-5)))
                  (error "a wrong derivative" label derivative fine))))
            derivatives '(0 1)))

(for-each (lambda (name)
            (let ((procedure (try-call (lambda () (eval (string->symbol name))))))
              (when (and (procedure? procedure)
                         (parameterize ((current-output-port (open-output-string)))
                           (positive? (count (lambda (indexes) (check-call name procedure indexes))
                                             combinations))))
                (display name)
                (newline))))
          (cdr (command-line)))
