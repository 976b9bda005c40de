# A program that sends a message and ends while its packets are dropped for 2 s, which is
# below the failure timeout, delivers the message or reports an error.
# case: severity=1
import contextlib
import time

from harness import IS_CONTROL, Cluster, check_condition, wait_until

OUTAGE_SECONDS = 2

cluster = Cluster("a", has_namespaces=True)
observer = cluster.connect_client(host="y")
observer.run_setup("""
  (define (count-messages count)
    (recv (('call from _) (reply from count) (count-messages count))
          (_ (count-messages (+ count 1)))))
  (define ledger (spawn-daemon 'a0 (lambda () (register! 'ledger (self)) (count-messages 0))))
  (call ledger 'count)""")
sender = cluster.connect_client(host="x")
sender.run_setup("(define ledger (whereis 'ledger 'a0))")
with contextlib.nullcontext() if IS_CONTROL else cluster.partition_hosts("x", "a"):
    sender.run_setup("(send ledger '(trade 100))")
    sender.process.stdin.close()
    time.sleep(OUTAGE_SECONDS)
is_error_reported = sender.process.wait(20) != 0 or bool(sender.process.stdout.read().strip())
check_condition(
    is_error_reported
    or wait_until(lambda: observer.evaluate_source("(call ledger 'count)") == "1", 8),
    "the message in the mailbox, or an error from the sender",
    "no message, exit status 0 and no output")
