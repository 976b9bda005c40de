# After a new import of a changed library, existing procedures use its new exported variables. If
# the old version re-exported `price` from another library and the new one defines it, a third
# library keeps calling the old procedure. The control's old version defines `price` itself.
# case: severity=1
import os

from harness import ALATE, IS_CONTROL, TEMPORARY_DIRECTORY, Client, check_equal, write_file


def write_library(name: str, declarations: str) -> None:
    write_file(f"desk/{name}.sld",
               f"(define-library (desk {name}) (import (scheme base)) {declarations})")


os.chdir(TEMPORARY_DIRECTORY)
DEFINITION = "(export price) (begin (define (price) 1))"
write_library("base", DEFINITION)
write_library("model", DEFINITION if IS_CONTROL else "(import (desk base)) (export price)")
write_library("risk", "(import (desk model)) (export get-risk) (begin (define (get-risk) (price)))")
client = Client([ALATE, "repl"])
client.run_setup("(import (desk model) (desk risk))")
write_library("model", "(export price) (begin (define (price) 2))")
client.run_setup("(import (desk model))")
check_equal("((price) (get-risk))", "(2 2)", client.evaluate_source("(list (price) (get-risk))"))
