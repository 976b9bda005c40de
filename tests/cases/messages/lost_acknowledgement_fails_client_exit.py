"""A client whose program never calls `reply` exits with 0, also if a partition has lost its
acknowledgement of a task's `send/ack`. The task has reported that partition."""

import time

from harness import Cluster, check_equal

cluster = Cluster("abc", has_namespaces=True)
client = cluster.connect_client()
client.run_setup("""
  (define collector (spawn (lambda () (do () (#f) (capture-error (recv))))))
  (define parent (self))
  (define (run-task index)
    (send parent 'started)
    (do () (#f) (send/ack collector index)))
  (define task (async 'b0 (lambda () (for-each (lambda (index) (spawn (lambda () (run-task index))))
                                               (iota 20))
                                     (recv))))
  (recv)""")
with cluster.partition_hosts("b", "acx"):
    check_equal("whether the task raises", "#t",
                client.evaluate_source("(captured-error? (capture-error (await task)))"))
    time.sleep(1)
    client.process.stdin.close()
    check_equal("the exit status", 0, client.process.wait())
