# If the body of a changed library raises, an import that succeeds afterwards makes
# existing procedures use the library's new definitions. An error from that import is accepted.
# case: severity=1
import os

from harness import ALATE, IS_CONTROL, TEMPORARY_DIRECTORY, Client, check_condition, write_file

write_file("desk/market.sld", """
(define-library (desk market) (export get-rate) (import (alate)) (begin (define (get-rate) 1)))
""")
write_file("desk/pricing.sld", """
(define-library (desk pricing) (export compute-price) (import (alate) (desk market))
  (begin (define (compute-price) (* 100 (get-rate)))))
""")
os.chdir(TEMPORARY_DIRECTORY)
client = Client([ALATE, "repl"])
client.run_setup("(import (desk market) (desk pricing))")
write_file("desk/market.sld", """
(define-library (desk market) (export get-rate) (import (alate))
  (begin (define (get-rate) 2)
         (define holidays (call-with-input-file "holidays.txt" read))))
""")
if not IS_CONTROL:
    output = client.evaluate_source("(import (desk market))")
    check_condition("holidays.txt" in output, "an error for the missing holidays.txt", output)
write_file("holidays.txt", "()")
output = client.evaluate_source("(import (desk market)) (list (get-rate) (compute-price))")
check_condition(output == "(2 200)" or "error" in output, "(2 200) or an error", output)
