# Once a partition has healed, a new link or monitor reports a normal exit as `normal`,
# also if the exiting process sent a message during the partition that was delivered after it.
# case: severity=1
import contextlib
import time

from harness import IS_CONTROL, Cluster, check_equal

cluster = Cluster(has_namespaces=True)
client = cluster.connect_client()
client.run_setup("""
  (define-values (receiver ref)
    (spawn-monitor 'b0 (lambda ()
                         (recv ('price #t))
                         (recv (('watch sender) (link sender) (send sender 'stop) (sleep 1))))))
  (define sender
    (spawn 'a0 (lambda ()
                 (recv ('start (try-send receiver 'price)))
                 (recv ('stop 'done)))))
  (sleep 0.2)""")
with contextlib.nullcontext() if IS_CONTROL else cluster.partition_hosts("a", "b"):
    client.run_setup("(send sender 'start) (sleep 5)")
time.sleep(10)
check_equal("the exit reason of the receiver, 10 s after the partition", "normal",
            client.evaluate_source("""
  (begin (send receiver (list 'watch sender))
         (recv (('down _ _ reason) reason) (after 10 'timeout)))"""))
