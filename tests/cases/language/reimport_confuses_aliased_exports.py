# After a new import of a changed library, existing procedures use its new exported variables. If
# the old version exported one variable under two names, and the new one defines both, another
# library's calls of `price` get the value of `price-v1`. The control's old version has one name.
# case: severity=1
import os

from harness import ALATE, IS_CONTROL, TEMPORARY_DIRECTORY, Client, check_equal, write_file


def write_library(name: str, declarations: str) -> None:
    write_file(f"desk/{name}.sld",
               f"(define-library (desk {name}) (import (scheme base)) {declarations})")


os.chdir(TEMPORARY_DIRECTORY)
alias = "" if IS_CONTROL else "(rename price price-v1)"
write_library("model", f"(export price {alias}) (begin (define (price) 1))")
write_library("risk", "(import (desk model)) (export get-risk) (begin (define (get-risk) (price)))")
client = Client([ALATE, "repl"])
client.run_setup("(import (desk model) (desk risk))")
write_library("model", "(export price price-v1) (begin (define (price) 2) (define (price-v1) 1))")
client.run_setup("(import (desk model))")
check_equal("((price) (get-risk))", "(2 2)", client.evaluate_source("(list (price) (get-risk))"))
