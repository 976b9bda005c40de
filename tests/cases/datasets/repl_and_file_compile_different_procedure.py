"""VAL4, DATA4: the same source has one `procedure-hash` in a file and at the REPL.

A put of that procedure can thus be repeated from the REPL. The control's procedure reads no cell.
"""
# case: severity=3

from harness import IS_CONTROL, Cluster, check_equal, write_file

ARGUMENT = "(car source)" if IS_CONTROL else "(unbox source)"
DEFINITION = f"(define (apply-to-content procedure source) (procedure {ARGUMENT}))"

cluster = Cluster("a")
program = write_file("publish.scm", f"""{DEFINITION}
(dataset-put! 'model apply-to-content)
(write (procedure-hash apply-to-content))""")
file_hash = cluster.run_command("run", program).stdout.strip()
client = cluster.connect_client()
client.evaluate_source(DEFINITION)
check_equal("the repeated put", "stored", client.evaluate_source(
    "(capture-error (dataset-put! 'model apply-to-content) 'stored)"))
check_equal("the hash", file_hash, client.evaluate_source("(procedure-hash apply-to-content)"))
