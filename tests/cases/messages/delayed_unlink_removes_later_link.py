# A link that is made after the peer's `unlink` has returned holds, also if packets from the
# peer are delayed for 0.3 s.
# case: severity=2
import contextlib

from harness import IS_CONTROL, Cluster, check_equal

cluster = Cluster("ab", has_namespaces=True)
client = cluster.connect_client()
client.run_setup("""
  (define (serve-thunks) (recv (('call from thunk) (reply from (thunk)) (serve-thunks))))
  (define-values (worker ref) (spawn-monitor 'a0 serve-thunks))
  (define owner (spawn 'b0 serve-thunks))
  (call worker (lambda () (link owner)))
  (sleep 0.3)""")
with contextlib.nullcontext() if IS_CONTROL else cluster.partition_hosts("a", "b"):
    client.run_setup("""
      (call owner (lambda () (unlink worker)))
      (sleep 0.2)
      (call worker (lambda () (link owner)))
      (sleep 0.1)""")
check_equal("the exit reason of the linked worker", "killed", client.evaluate_source("""
  (begin (sleep 2) (kill owner) (recv (('down _ _ reason) reason) (after 5 'still-running)))"""))
