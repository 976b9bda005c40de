# An import loads only that library, its imports and its importers again. An unrelated library
# whose file has been edited keeps its state and its definitions.
# case: severity=1
import os

from harness import ALATE, IS_CONTROL, TEMPORARY_DIRECTORY, Client, check_equal, write_file

BOOK_LIBRARY = """
(define-library (desk book) (export add-trade! get-position) (import (scheme base))
  (begin (define position 0)
         (define (add-trade! size) (set! position (+ position size)))
         (define (get-position) position)))
"""


def write_rates_library(rate: int) -> None:
    write_file("desk/rates.sld", f"""
(define-library (desk rates) (export rate) (import (scheme base)) (begin (define rate {rate})))""")


write_file("desk/book.sld", BOOK_LIBRARY)
write_file("desk/market.sld", "(define-library (desk market) (export rate) (import (desk rates)))")
write_rates_library(1)
os.chdir(TEMPORARY_DIRECTORY)
client = Client([ALATE, "repl"])
client.run_setup("(import (desk market) (desk book)) (add-trade! 250)")
write_file("desk/book.sld", BOOK_LIBRARY + "; A new comment.\n")
write_rates_library(2)
client.run_setup("(import (desk rates))" if IS_CONTROL else "(import (desk market))")
check_equal("(rate (get-position))", "(2 250)",
            client.evaluate_source("(list rate (get-position))"))
