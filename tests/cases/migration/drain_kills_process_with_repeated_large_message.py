# A process whose mailbox holds many messages with one large value survives a
# drain, and then receives all of them. The drain may instead leave it on its node.
# case: severity=1
from harness import IS_CONTROL, Cluster, check_equal

MESSAGE_COUNT = 100

cluster = Cluster("ab", max_memory="128M")
client = cluster.connect_client()
client.run_setup(f"""
  (define is-started (box #f))
  (define (count-messages count)
    (recv ((_ _) (count-messages (+ count 1))) (after 0 count)))
  (define-values (worker ref)
    (spawn-monitor 'a0 (lambda ()
                         (do () ((unbox is-started)) (sleep 0.2))
                         (process-exit (count-messages 0)))))
  (define prices (make-f64vector 500000 1.5))
  (for-each (lambda (index) (send/ack worker (list index prices))) (iota {MESSAGE_COUNT}))""")
if not IS_CONTROL:
    print(cluster.run_command("drain", "a0", "--timeout=10").stdout.strip())
check_equal("the worker's exit reason, which is its message count", str(MESSAGE_COUNT),
            client.evaluate_source("""
  (begin (set-box! is-started #t) (recv (('down _ _ reason) reason) (after 15 'timeout)))"""))
