# After a new import of a changed library, existing procedures use its new exported
# variables, also if the export now renames another internal variable.
# case: severity=1
import os

from harness import ALATE, IS_CONTROL, TEMPORARY_DIRECTORY, Client, check_equal, write_file


def write_market_library(internal_name: str, rate: int) -> None:
    write_file("desk/market.sld", f"""
(define-library (desk market) (export (rename {internal_name} get-rate)) (import (scheme base))
  (begin (define ({internal_name}) {rate})))
""")


write_market_library("get-libor", 1)
write_file("desk/pricing.sld", """
(define-library (desk pricing) (export compute-price) (import (scheme base) (desk market))
  (begin (define (compute-price) (* 100 (get-rate)))))
""")
os.chdir(TEMPORARY_DIRECTORY)
client = Client([ALATE, "repl"])
client.run_setup("(import (desk market) (desk pricing))")
write_market_library("get-libor" if IS_CONTROL else "get-sofr", 2)
client.run_setup("(import (desk market))")
check_equal("((get-rate) (compute-price))", "(2 200)",
            client.evaluate_source("(list (get-rate) (compute-price))"))
