# An import loads a library again if a library that it imports differs from the loaded version,
# also if the edit only undoes an earlier one.
# case: severity=1
import os

from harness import ALATE, IS_CONTROL, TEMPORARY_DIRECTORY, Client, check_equal, write_file


def write_market_library(rate: int, comment: str = "") -> None:
    write_file("desk/market.sld", f"""{comment}
(define-library (desk market) (export rate) (import (scheme base)) (begin (define rate {rate})))""")


write_file("desk/pricing.sld", """
(define-library (desk pricing) (export compute-price) (import (scheme base) (desk market))
  (begin (define (compute-price) (* 100 rate))))""")
write_market_library(1)
os.chdir(TEMPORARY_DIRECTORY)
client = Client([ALATE, "repl"])
client.run_setup("(import (desk pricing))")
write_market_library(2)
client.run_setup("(import (desk market))")
write_market_library(1, "; A new comment." if IS_CONTROL else "")
client.run_setup("(import (desk pricing))")
check_equal("the price after the edit is undone", "100", client.evaluate_source("(compute-price)"))
