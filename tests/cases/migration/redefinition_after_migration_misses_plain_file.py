"""Definitions reach the procedures of a file without imports, across several migrations."""
# case: severity=1
from harness import check_equal, run_alate, write_file

write_file("model.scm", "(define (compute-total amount) (list (round amount) (abs amount)))")
write_file("quotes.sld", """(define-library (quotes) (export round)
  (import (only (alate) define quote))
  (begin (define (round amount) 'imported)))""")
result = run_alate("eval", "--nodes=3", """
  (await (async 'n0 (lambda ()
    (load "model.scm")
    (map (lambda (node form) (migrate! node) (eval form) (eval '(compute-total -2)))
         '(n1 n2 n0 n1)
         '(#t (define (round amount) 7) (define (abs amount) 8) (import (quotes)))))))""")
check_equal("the results", "((-2 2) (7 2) (7 8) (imported 8))", result.stdout.strip())
