;; A process or task inherits the reads of shared cells that its captured values depend on, and no
;; others. The result of a task or job carries the reads that preceded the sharing of its cells.

(load "tests/scheme/cluster/support.scm")

(define (try-store! cell value)
  (guard (raised ((string-contains (error-object-message raised) "would be lost") 'conflict))
    (set-box! cell value)
    'stored))
(define (add-100! cell) (run-on (get-server 1) (lambda () (box-add! cell 100) #t)))

;; Each `form` evaluates (store!) in another process, and returns its result.
(define-syntax check-captures
  (syntax-rules ()
    ((_ (store! parent) form ...)
     (for-each
      (lambda (is-shared? is-contended?)
        (let ((total (box 1)) (parent (self)))
          (when is-shared? (add-100! total))
          (let* ((old (unbox total)) (new (+ old 1)))
            (define (store!) (try-store! total new))
            (when is-contended? (add-100! total))
            (check-equal (list 'form form) (list 'form (if is-contended? 'conflict 'stored)))))
        ...)
      '(#f #f #t #t)
      '(#f #t #f #t)))))

(dataset-put! 'prices '(1 2))
(check-captures (store! parent)
  (await (async store!))
  (await (async (get-server 0) (lambda () (migrate! (get-server 1)) (store!))))
  (car (parallel-map (lambda (index) (store!)) '(0)))
  (with-dataset 'prices (lambda (prices) (store!)))
  (begin (spawn (lambda () (send parent (store!)))) (recv))
  (begin (spawn-link (get-server 0) (lambda () (send parent (store!)))) (recv)))

;; Through top-level variables and procedures.
(define total (box 1))
(define (get-total) (unbox total))
(define old-total (get-total))
(define new-total (+ old-total 1))
(define (store-total!) (try-store! total new-total))
(define (run-store) (await (async store-total!)))
(check-equal (run-store) 'stored)
(check-equal (run-store) 'conflict)

;; These remain plain writes, although the parent has read the cell.
(let* ((status (box 0)) (old (unbox status)) (offset (length (nodes))))
  (add-100! status)
  (check-equal (parallel-map (lambda (index) (try-store! status (+ offset index))) (iota 20))
               (make-list 20 'stored))
  (check-equal (await (async (idempotent (lambda () (try-store! status (+ old 1)))))) 'stored)
  (check-equal (await (async (lambda () (set-box! status 0) (try-store! status old)))) 'stored)
  (check-equal (await (async (lambda () (try-store! status (+ (* 0 old) (unbox status))))))
               'stored)
  (check-equal (await (async (lambda () (list old (await (async (lambda () (try-store! status offset))))))))
               '(0 stored)))

;; The parent's own writes are no conflict.
(let ((count (box 0)))
  (add-100! count)
  (let ((old (unbox count)))
    (box-add! count 1)
    (check-equal (await (async (lambda () (try-store! count (+ old 1))))) 'stored)))

;; A read-only error still names the captured variable.
(let ((old (get-total)) (sums (make-vector 2 0)))
  (check-raises (lambda (raised) (string-contains (error-object-message raised) "sums"))
                (await (async (lambda () (vector-set! sums 0 old))))))

(define (create-and-read-box) (let ((count (box 1))) (cons count (unbox count))))
(for-each (lambda (run-thunk)
            (match-let (((count . old) (run-thunk create-and-read-box)))
              (check-equal (try-store! count (+ old 1)) 'stored))
            (match-let (((count . old) (run-thunk create-and-read-box)))
              (add-100! count)
              (check-equal (try-store! count (+ old 1)) 'conflict)))
          (list (lambda (thunk) (await (async thunk)))
                (lambda (thunk) (car (parallel-map (lambda (index) (thunk)) '(0))))
                (let ((job-count 0))
                  (lambda (thunk)
                    (set! job-count (+ job-count 1))
                    (job-result (job-submit (list 'reader job-count) thunk))))))

;; A read that is only printed is not inherited, unless the text or a mutation reaches the value.
(define initial-count 1)
(define (print-line value) (display value) (newline))
(define (print-total) (print-line (get-total)) initial-count)
(define-syntax check-initializers
  (syntax-rules ()
    ((_ (expected initializer) ...)
     (with-output-to-string
       (lambda ()
         (let ((old initializer))
           (add-100! total)
           (check-equal (list 'initializer (await (async (lambda () (try-store! total (+ old 1))))))
                        '(initializer expected)))
         ...)))))
(check-initializers
 (stored (print-total))
 (stored (let () (format #t "~a" (unbox total)) (define count initial-count) count))
 (conflict (begin (print-total) (get-total)))
 (conflict (read (open-input-string (with-output-to-string print-total))))
 (conflict (let ((port (open-output-string)))
             (display (get-total) port)
             (string->number (get-output-string port))))
 (conflict (let ((sums (vector 0))) (vector-set! sums 0 (get-total)) (vector-ref sums 0))))
