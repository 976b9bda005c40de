# When the helper of an unchanged macro moves into its library, existing expansions use the new one,
# or the old one if the body raises. A direct use of the old helper does not change.
# case: severity=1
from harness import check_equal, run_alate, write_file

TEMPLATE = """(define-library (fees) (export net) (import {})
  (begin (define-syntax net (syntax-rules () ((_ amount) (square amount)))) {}))"""
IMPORTS = "(except (scheme base) square)"
write_file("fees.sld", TEMPLATE.format("(scheme base)", ""))
write_file("failing", TEMPLATE.format(IMPORTS, '(error "no fees") (define (square amount) 1)'))
write_file("working", TEMPLATE.format(IMPORTS, "(define (square amount) 2)"))
output = run_alate("repl", input_text="""
(import (fees))
(define (price-bond) (list (net 10) (square 10)))
(define (compute-area) (square 3))
(define original-compute-area compute-area)
(define (reimport-and-price path)
  (let ((form (call-with-input-file path read)))
    (call-with-output-file "fees.sld" (lambda (port) (write form port))))
  (guard (raised (#t #f)) (eval '(import (fees)) (interaction-environment)))
  (price-bond))
(define caught-price (reimport-and-price "failing"))
(define restored-price (price-bond))
(list caught-price restored-price (reimport-and-price "working")
      (eq? compute-area original-compute-area))
""").stdout.strip().splitlines()[-1]
check_equal("the prices", "((100 100) (100 100) (2 100) #t)", output)
