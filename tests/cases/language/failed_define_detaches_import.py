# A `define` of an imported name whose expression raises defines nothing, so the name still follows
# its library when that is loaded again.
# case: severity=1
import os

from harness import ALATE, IS_CONTROL, TEMPORARY_DIRECTORY, Client, check_equal, write_file


def write_market_library(rate: int) -> None:
    write_file("desk/market.sld", f"""
(define-library (desk market) (export rate) (import (scheme base)) (begin (define rate {rate})))""")


write_file("desk/pricing.sld", """
(define-library (desk pricing) (export get-pricing-rate) (import (scheme base) (desk market))
  (begin (define (get-pricing-rate) rate)))""")
write_market_library(1)
os.chdir(TEMPORARY_DIRECTORY)
client = Client([ALATE, "repl"])
client.run_setup("(import (desk market) (desk pricing))")
client.evaluate_source("(car '())" if IS_CONTROL else "(define rate (car '()))")
write_market_library(2)
client.run_setup("(import (desk pricing))")
check_equal("(rate (get-pricing-rate))", "(2 2)",
            client.evaluate_source("(list rate (get-pricing-rate))"))
