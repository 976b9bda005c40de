# Processes that have each changed one element of a large captured vector survive a
# drain with their values. The drain may instead leave them on their node.
# case: severity=1
from harness import IS_CONTROL, Cluster, check_equal

PROCESS_COUNT = 100

cluster = Cluster("ab", max_memory="128M")
client = cluster.connect_client()
client.run_setup(f"""
  (define prices (make-f64vector 500000 1.5))
  (define (serve-prices)
    (recv (('call from index) (reply from (f64vector-ref prices index)) (serve-prices))))
  (define (start-scenario index)
    (let ((pid (spawn 'a0 (lambda () (f64vector-set! prices index 2.5) (serve-prices)))))
      (call pid index)
      pid))
  (define scenarios (map start-scenario (iota {PROCESS_COUNT})))""")
if not IS_CONTROL:
    print(" ".join(cluster.run_command("drain", "a0", "--timeout=5").stdout.split()))
check_equal("the number of processes that answer", str(PROCESS_COUNT), client.evaluate_source(f"""
  (begin (sleep 2)
         (count (lambda (pid index) (eqv? 2.5 (capture-error (call pid index 10))))
                scenarios (iota {PROCESS_COUNT})))"""))
