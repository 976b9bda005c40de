# After a library has replaced a name that it only exported again with its own definition, the name
# that the REPL imported through another library follows. In the control it always defined the name.
# case: severity=1
import os

from harness import ALATE, IS_CONTROL, TEMPORARY_DIRECTORY, Client, check_equal, write_file


def write_library(name: str, exports: str, imports: str, body: str) -> None:
    write_file(f"desk/{name}.sld", f"""
(define-library (desk {name})
  (export {exports}) (import (scheme base) {imports}) (begin {body}))""")


write_library("defaults", "rate", "", "(define rate 1)")
if IS_CONTROL:
    write_library("market", "rate", "", "(define rate 1)")
else:
    write_library("market", "rate", "(desk defaults)", "")
write_library("pricing", "rate get-rate", "(desk market)", "(define (get-rate) rate)")
os.chdir(TEMPORARY_DIRECTORY)
client = Client([ALATE, "repl"])
client.run_setup("(import (prefix (desk market) market-) (desk pricing))")
write_library("market", "rate", "", "(define rate 2)")
client.run_setup("(import (prefix (desk market) market-))")
check_equal("(market-rate (get-rate) rate)", "(2 2 2)",
            client.evaluate_source("(list market-rate (get-rate) rate)"))
