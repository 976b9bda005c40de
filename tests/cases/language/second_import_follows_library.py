# A name that a second import of one input takes shares assignments with its library, and follows
# new versions of it until a `define` replaces the name. The control omits the first import.
# case: severity=1
import os

from harness import ALATE, IS_CONTROL, TEMPORARY_DIRECTORY, Client, check_equal, write_file


def write_library(name: str, rate: int) -> None:
    write_file(f"desk/{name}.sld", f"""
(define-library (desk {name}) (export rate get-{name}-rate) (import (scheme base))
  (begin (define rate {rate}) (define (get-{name}-rate) rate)))""")


def check_rates(source: str, expected: str) -> None:
    client.run_setup(source)
    check_equal(source, expected, client.evaluate_source("(list rate (get-rate) (get-new-rate))"))


write_library("old", 1)
write_library("new", 2)
os.chdir(TEMPORARY_DIRECTORY)
client = Client([ALATE, "repl"])
FIRST_IMPORT = "" if IS_CONTROL else "(import (desk old))"
check_rates(f"(begin {FIRST_IMPORT} (define (get-rate) rate) (import (desk new)))", "(2 2 2)")
check_rates("(set! rate 3)", "(3 3 3)")
write_library("new", 4)
check_rates("(import (only (desk new) get-new-rate))", "(4 4 4)")
check_rates("(define rate 5)", "(5 5 4)")
write_library("new", 6)
check_rates("(import (only (desk new) get-new-rate))", "(5 5 6)")
check_rates("(import (desk new))", "(6 6 6)")
