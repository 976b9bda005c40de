"""After a drain has moved a daemon, a `define` still reaches the procedures that it had loaded."""
# case: severity=1
from harness import IS_CONTROL, Cluster, check_equal, write_file

write_file("rates.sld", """(define-library (rates) (export get-rate) (import (scheme base))
  (begin (define (get-rate) 2)))""")
model_path = write_file("model.scm", """(import (rates))
(define (compute-fee amount) (* amount (get-rate)))
(define (compute-total amount) (round amount))""")
patch_path = write_file("patch.scm", "(define (get-rate) 3)\n(define (round amount) 7)")
cluster = Cluster("ab")
client = cluster.connect_client()
client.run_setup(f"""
  (define daemon
    (spawn-daemon 'a0 (lambda ()
                        (let loop ()
                          (recv (('call from form)
                                 (reply from (capture-error (eval form (interaction-environment))))
                                 (loop)))))))
  (call daemon '(load "{model_path}"))""")
check_equal("the results before the patch", "(20 10)",
            client.evaluate_source("(call daemon '(list (compute-fee 10) (compute-total 10)))"))
if not IS_CONTROL:
    cluster.drain_node("a0")
client.run_setup(f"""(call daemon '(load "{patch_path}"))""")
check_equal("the results after the patch", "(3 30 7)", client.evaluate_source(
    "(call daemon '(list (get-rate) (compute-fee 10) (compute-total 10)))"))
