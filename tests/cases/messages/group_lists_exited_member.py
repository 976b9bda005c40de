# `group-members` does not list a process whose exit the caller has already seen, also
# while packets between two servers are dropped. It may raise instead.
# case: severity=1
import contextlib

from harness import IS_CONTROL, Cluster, check_equal

cluster = Cluster(has_namespaces=True)
client = cluster.connect_client()
client.run_setup("""
  (define groups (iota 12))
  (define-values (worker ref)
    (spawn-monitor 'a0 (lambda ()
                         (for-each group-join! groups)
                         (recv (('call from _) (reply from 'joined)))
                         (recv))))
  (call worker 'state)
  (sleep 4)
  (for-each group-members groups)
  (sleep 0.5)""")
with contextlib.nullcontext() if IS_CONTROL else cluster.partition_hosts("a", "bc"):
    group_count = client.evaluate_source("""
      (begin (send worker 'stop)
             (recv (('down _ _ 'normal) (sleep 0.1)))
             (count (lambda (group) (memv worker (capture-error (group-members group))))
                    groups))""")
check_equal("the number of groups that list the exited process", "0", group_count)
