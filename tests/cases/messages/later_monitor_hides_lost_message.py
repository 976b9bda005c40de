# A sender whose message was lost gets an error from a `recv` without `after`, or a `down`
# message, also if it has meanwhile monitored the live target.
# case: severity=1
from harness import IS_CONTROL, Cluster, check_condition, pause_processes

cluster = Cluster()
client = cluster.connect_client()
client.run_setup("""
  (define parent (self))
  (define pricer (spawn 'a0 (lambda () (send (recv) 'price) (recv))))
  (migrate! pricer 'b0)
  (sleep 1)""")
# c0 has not heard of the move, so its message goes to the old node.
with pause_processes(cluster.get_pids("a")):
    result = client.evaluate_source(f"""
      (begin (spawn 'c0 (lambda ()
                          (send parent (capture-error (send pricer (self))
                                                      (sleep 6)
                                                      {"" if IS_CONTROL else "(monitor pricer)"}
                                                      (recv)))))
             (recv (result result) (after 18 'timeout)))""")
check_condition(result != "timeout", "the price, an error or a down message",
                "the sender still waits in recv after 12 s")
