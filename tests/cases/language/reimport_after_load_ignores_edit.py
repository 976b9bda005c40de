# Importing a library again loads it again if its file has changed, also after a `load` of that
# file, as Emacs does for C-c C-l. The control omits the `load`.
# case: severity=1
import os

from harness import ALATE, IS_CONTROL, TEMPORARY_DIRECTORY, Client, check_equal, write_file


def write_library(rate: int) -> None:
    write_file("desk/rates.sld", "(define-library (desk rates) (import (alate)) (export get-rate)"
                                 f"(begin (define (get-rate) {rate})))")


os.chdir(TEMPORARY_DIRECTORY)
write_library(1)
client = Client([ALATE, "repl"])
client.run_setup("(import (desk rates))")
if not IS_CONTROL:
    client.run_setup('(load "desk/rates.sld")')
write_library(2)
check_equal("rate", "2", client.evaluate_source("(import (desk rates)) (get-rate)"))
