# The REPL's definitions survive an error. If the body of a library's new version raises, its
# imported names, and the REPL's procedures that call them, raise "unbound variable". The control's
# new version has a read error instead.
# case: severity=2
import os

from harness import ALATE, IS_CONTROL, TEMPORARY_DIRECTORY, Client, check_equal, write_file


def write_library(name: str, declarations: str) -> None:
    write_file(f"desk/{name}.sld",
               f"(define-library (desk {name}) (import (scheme base)) {declarations})")


os.chdir(TEMPORARY_DIRECTORY)
write_library("model", "(export price) (begin (define (price) 1))")
client = Client([ALATE, "repl"])
client.run_setup("(import (desk model))")
client.run_setup("(define (get-value) (* 10 (price)))")
mistake = '"\\d"' if IS_CONTROL else "(car '())"
write_library("model", f"(export price) (begin (define rate {mistake}) (define (price) 2))")
client.evaluate_source("(import (desk model))")
check_equal("(get-value) after the failed import", "10", client.evaluate_source("(get-value)"))
