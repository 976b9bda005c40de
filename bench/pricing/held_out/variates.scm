;; Usage: alate run variates.scm -- COUNT
;; Prints the first COUNT normal variates of the generator that the Monte Carlo kernels use.

(let ((rng (make-rng 2027)))
  (do ((remaining (string->number (cadr (command-line))) (- remaining 1))) ((zero? remaining))
    (write (rng-normal! rng))
    (newline)))
