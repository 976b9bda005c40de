# A sender that is faster than its receiver is slowed, and is not stopped because the
# receiver migrates while it works off its mailbox.
# case: severity=1
from harness import IS_CONTROL, Cluster, check_equal

client = Cluster("ab", max_memory="128M").connect_client()
client.run_setup("""
  (define (consume-rows index)
    (recv)
    (when (zero? (modulo index 10)) (sleep 0.001))
    (consume-rows (+ index 1)))
  (define-values (consumer consumer-ref) (spawn-monitor 'a0 (lambda () (consume-rows 0))))
  (define (produce-rows) (send consumer (iota 100)) (produce-rows))
  (spawn-monitor 'b0 produce-rows)""")
check_equal("the first exit", "none", client.evaluate_source(f"""
  (let loop ((index 0))
    (recv (('down _ pid reason) (list (if (eqv? pid consumer) 'consumer 'producer) reason index))
          (after 0.5
                 {"" if IS_CONTROL else "(migrate! consumer (if (even? index) 'b0 'a0))"}
                 (if (= index 10) 'none (loop (+ index 1))))))"""))
