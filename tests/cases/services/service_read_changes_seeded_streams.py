# LANG13, TASK10, TASK9 (docs/data-types.md): the seed and the order in which a process starts its
# tasks determine their random streams, "on any number of nodes". A seeded simulation reads its
# positions with `service-sum`, and then draws in a `parallel-sum`. After a drain of one server,
# the same program with the same seed and positions must return the same result. The control reads
# the position with `service-call`.
# case: severity=1
from harness import IS_CONTROL, Cluster, check_equal

READ_EXPRESSION = ("(service-call 'positions 'acme 0)" if IS_CONTROL
                   else "(service-sum 'positions (lambda (key position) position))")

cluster = Cluster("abc")
client = cluster.connect_client()
client.run_setup(f"""
  (service-start! 'positions 0
                  (lambda (key position size) (values (+ position size) (+ position size))))
  (service-call 'positions 'acme 100)
  (for-each (lambda (key) (service-call 'positions key 0)) (iota 100))
  (define (simulate-loss)
    (random-source-pseudo-randomize! default-random-source 2027 1)
    (let ((position {READ_EXPRESSION}))
      (parallel-sum (lambda (path) (* position (random-integer 1000000))) (iota 8))))""")
expected_loss = client.evaluate_source("(simulate-loss)")
check_equal("the repeated result", expected_loss, client.evaluate_source("(simulate-loss)"))
cluster.drain_node("b0")
check_equal("the result after a drain", expected_loss, client.evaluate_source("(simulate-loss)"))
