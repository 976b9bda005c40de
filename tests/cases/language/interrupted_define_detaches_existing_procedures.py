# Ctrl-C during the definition of a built-in's name, or during an import, leaves the REPL
# consistent. The large heap makes both forms slow. The control does not interrupt them.
# case: severity=1
import os
import signal
import time

from harness import ALATE, IS_CONTROL, TEMPORARY_DIRECTORY, Client, check_equal, write_file

TEMPLATE = """(define-library (fees) (export base expand-fee) (import (scheme base))
  (begin (define base {0}) (define-syntax expand-fee (syntax-rules () ((_) {0})))))"""
write_file("fees.sld", TEMPLATE.format(1))
os.chdir(TEMPORARY_DIRECTORY)
client = Client([ALATE, "repl"])
client.run_setup("(import (fees))")
client.run_setup("""(define rows (map list (iota 3000000)))
                    (define (get-variance) (square 3))
                    (define (get-base) base)""")


def interrupt_form(source: str) -> None:
    client.submit_source(source)
    time.sleep(0.1)
    if not IS_CONTROL:
        client.process.send_signal(signal.SIGINT)
    print(client.read_output())


interrupt_form("(define (square x) 25)")
client.run_setup("(define (square x) 25)")
squares = client.evaluate_source("(list (square 3) (get-variance))")
write_file("fees.sld", TEMPLATE.format(2))
interrupt_form("(import (fees))")
is_one_version = client.evaluate_source("(= base (get-base) (expand-fee))")
check_equal("the squares after the repeated define, and whether one version of (fees) is in use",
            ("(25 25)", "#t"), (squares, is_one_version))
