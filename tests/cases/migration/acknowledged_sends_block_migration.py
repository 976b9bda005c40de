# A process that other processes keep sending to with `send/ack` is paused for a
# few round trips when it migrates, so a drain of its node finishes and it keeps answering calls.
# case: severity=2
from harness import IS_CONTROL, Cluster, check_equal

SENDERS_PER_NODE = 16
DRAIN_TIMEOUT = 15

cluster = Cluster("abc", node_count=4, has_namespaces=True)
client = cluster.connect_client()
client.run_setup(f"""
  (define (count-messages count)
    (recv (('call from _) (reply from 'alive) (count-messages count))
          (_ (count-messages (+ count 1)))))
  (define ledger (spawn 'a1 (lambda () (count-messages 0))))
  (define (send-trades)
    ({"send" if IS_CONTROL else "send/ack"} ledger 'trade)
    (sleep (* 0.002 (random-real)))
    (send-trades))
  (for-each (lambda (node)
              (for-each (lambda (_) (spawn node send-trades)) (iota {SENDERS_PER_NODE})))
            (delete 'a1 (nodes)))
  (sleep 1)""")
client.submit_source("(begin (sleep 2) (capture-error (call ledger 'state 5)))")
result = cluster.run_command("drain", "a1", f"--timeout={DRAIN_TIMEOUT}")
check_equal("the output of the drain, and the reply to a call during it",
            ("a1 is drained", "alive"),
            (" ".join(result.stdout.split()), client.read_output()))
