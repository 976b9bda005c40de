# After a new import of a changed library, a name has the library's new binding, also if
# the library has dropped its own version and now exports the built-in.
# case: severity=1
import os

from harness import ALATE, IS_CONTROL, TEMPORARY_DIRECTORY, Client, check_equal, write_file


def write_library(body: str) -> None:
    write_file("desk/math.sld", "(define-library (desk math) (export normal-cdf) (import (alate))"
                                f" (begin {body}))")


write_library("(define (normal-cdf x) 0.49)")
os.chdir(TEMPORARY_DIRECTORY)
client = Client([ALATE, "repl"])
client.run_setup("(import (desk math))")
write_library("(define (normal-cdf x) 0.5)" if IS_CONTROL else "")
client.run_setup("(import (desk math))")
check_equal("(normal-cdf 0.0)", "0.5", client.evaluate_source("(normal-cdf 0.0)"))
