# After a definition has moved to another library, and its old library exports it again, a new
# import of the defining library still reaches the existing procedures.
# case: severity=1
import os

from harness import ALATE, IS_CONTROL, TEMPORARY_DIRECTORY, Client, check_equal, write_file


def write_library(name: str, export: str, imports: str, body: str) -> None:
    write_file(f"desk/{name}.sld", f"""
(define-library (desk {name}) (export {export}) (import (scheme base) {imports}) (begin {body}))""")


write_library("rates", "rate", "", "(define rate 1)")
write_library("market", "rate", "", "(define rate 1)")
write_library("pricing", "get-pricing-rate", "(desk market)", "(define (get-pricing-rate) rate)")
os.chdir(TEMPORARY_DIRECTORY)
client = Client([ALATE, "repl"])
if not IS_CONTROL:
    client.run_setup("(import (desk market) (desk pricing))")
write_library("market", "rate", "(desk rates)", "")
client.run_setup("(import (desk market))")
if IS_CONTROL:
    client.run_setup("(import (desk pricing))")
write_library("rates", "rate", "", "(define rate 2)")
client.run_setup("(import (desk rates))")
check_equal("(rate (get-pricing-rate))", "(2 2)",
            client.evaluate_source("(list rate (get-pricing-rate))"))
