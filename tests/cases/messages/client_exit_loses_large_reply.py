# A program that ends waits until its large reply has been transferred, as it does for
# a large message.
# case: severity=2
from harness import IS_CONTROL, Cluster, check_equal

PRICE_COUNT = 10 if IS_CONTROL else 2_000_000

cluster = Cluster("a")
client = cluster.connect_client()
client.run_setup("""
  (define parent (self))
  (spawn 'a0 (lambda ()
               (register! 'collector (self))
               (send parent (capture-error (f64vector-length (call (recv) 'prices))))))
  (sleep 0.2)""")
cluster.run_command("eval", f"""
  (send (whereis 'collector 'a0) (self))
  (recv (('call from _) (reply from (make-f64vector {PRICE_COUNT} 1.5))))""")
check_equal("the length of the reply", str(PRICE_COUNT), client.evaluate_source("(recv)"))
