;; CELL6, CELL7, docs/guarantees.md: "A store that depends on a read of its cell is atomic or raises."
;; (set! x (+ x (* x rate))) is neither: the second read is in "another operand" of an atomic `+`, and
;; is never checked. The equivalent (set! x (* x (+ 1 rate))) is right.
;; The same holds for (set! log (cons (+ 1 (car log)) log)), (set! x (max x (+ 1 (get-x)))) and
;; (let ((fee (* x rate))) (set! x (- x fee))). No fault is needed.
;; Judgement: the first row of "Atomic forms" says "after the other operands are evaluated", but does
;; not except an operand that reads the cell.
;; Cause (read): find_cell_argument in compiler/race_checks/atomic_updates.cpp counts only operands that are the
;; cell itself, and %cell-combine! takes no reads.
;; case: severity=1 nodes=3
(define balance 1)
(define (accrue! rate)
  (if (get-environment-variable "CASE_CONTROL")
      (set! balance (* balance (+ 1 rate)))
      (set! balance (+ balance (* balance rate)))))
(define success-count
  (parallel-sum (lambda (rate) (guard (raised ((error-object? raised) 0)) (accrue! rate) 1))
                (make-list 40 1)))
(unless (= balance (expt 2 success-count))
  (error "expected and actual balance:" (expt 2 success-count) balance))
