# After a new import of a changed library, existing expansions of its macro use the new versions of
# its private variables, at the REPL and in another library. The control exports those variables.
# case: severity=1
import os

from harness import ALATE, IS_CONTROL, TEMPORARY_DIRECTORY, Client, check_equal, write_file


def write_fee_library(rate: int) -> None:
    write_file("desk/fees.sld", f"""
(define-library (desk fees)
  (export add-fee get-call-count {"get-rate count-call!" if IS_CONTROL else ""})
  (import (scheme base))
  (begin (define (get-rate) {rate})
         (define call-count 0)
         (define (count-call!) (set! call-count (+ call-count 1)))
         (define (get-call-count) call-count)
         (define-syntax add-rate (syntax-rules () ((_ amount) (+ amount (get-rate)))))
         (define-syntax add-fee
           (syntax-rules () ((_ amount) (begin (count-call!) (add-rate amount)))))))
""")


write_fee_library(1)
write_file("desk/pricing.sld", """
(define-library (desk pricing) (export price-swap) (import (scheme base) (desk fees))
  (begin (define (price-swap) (add-fee 200))))
""")
os.chdir(TEMPORARY_DIRECTORY)
client = Client([ALATE, "repl"])
client.run_setup("(import (desk fees) (desk pricing))")
client.run_setup("(define (price-bond) (add-fee 100))")
for rate in (2, 3):
    write_fee_library(rate)
    client.run_setup("(import (desk fees))")
    check_equal("the prices and the call count", f"({100 + rate} {200 + rate} 2)",
                client.evaluate_source("(list (price-bond) (price-swap) (get-call-count))"))
