# After a new import of a changed library, existing procedures use the new bindings. So an
# exported variable that the library assigns has one value for all of its importers.
# case: severity=1
import os

from harness import ALATE, IS_CONTROL, TEMPORARY_DIRECTORY, Client, check_equal, write_file

MARKET_LIBRARY = """
(define-library (desk market) (export rate set-rate!) (import (scheme base))
  (begin (define rate 1) (define (set-rate! new-rate) (set! rate new-rate))))
"""
write_file("desk/pricing.sld", """
(define-library (desk pricing) (export get-pricing-rate) (import (scheme base) (desk market))
  (begin (define (get-pricing-rate) rate)))
""")
os.chdir(TEMPORARY_DIRECTORY)


def read_rates_after_import(library_name: str) -> str:
    write_file("desk/market.sld", MARKET_LIBRARY)
    client = Client([ALATE, "repl"])
    client.run_setup("(import (desk market) (desk pricing))")
    if not IS_CONTROL:
        write_file("desk/market.sld", MARKET_LIBRARY + "; A new comment.\n")
    client.run_setup(f"(import {library_name})")
    client.run_setup("(set-rate! 5)")
    return client.evaluate_source("(list rate (get-pricing-rate))")


check_equal("(rate (get-pricing-rate)) after importing (desk market), and (desk pricing), again",
            ["(5 5)", "(5 5)"],
            [read_rates_after_import(name) for name in ("(desk market)", "(desk pricing)")])
