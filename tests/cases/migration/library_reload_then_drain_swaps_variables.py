"""After a daemon has reloaded an edited library, a drain does not change what its names mean."""
# case: severity=1
from harness import IS_CONTROL, Cluster, check_equal, write_file


def write_library(bid: int) -> None:
    write_file("quotes.sld", f"""(define-library (quotes) (export bid ask) (import (scheme base))
      (begin (define bid {bid}) (define ask {bid + 1})))""")


model_path = write_file("model.scm", "(import (quotes))\n(define (get-ask) ask)")
cluster = Cluster("ab")
client = cluster.connect_client()
client.run_setup("""
  (define daemon
    (spawn-daemon 'a0 (lambda ()
                        (let loop ()
                          (recv (('call from form)
                                 (reply from (capture-error (eval form (interaction-environment))))
                                 (loop)))))))""")
for bid in (100, 200):
    write_library(bid)
    client.run_setup(f"""(call daemon '(load "{model_path}"))""")
query = "(call daemon '(list bid ask (get-ask)))"
check_equal("(bid ask (get-ask)) before the drain", "(200 201 201)", client.evaluate_source(query))
if not IS_CONTROL:
    cluster.drain_node("a0")
check_equal("(bid ask (get-ask))", "(200 201 201)", client.evaluate_source(query))
