# 1,000 daemons with 100 names each survive a SIGTERM of their node. The control has one name per
# daemon.
# case: timeout=240 severity=1
import signal

from harness import IS_CONTROL, Cluster, check_equal, send_signal, wait_until

cluster = Cluster()
client = cluster.connect_client()
client.run_setup(f"""
  (define (start-shard shard)
    (spawn-daemon 'a0
                  (lambda ()
                    (do ((index 0 (+ index 1))) ((= index {1 if IS_CONTROL else 100}))
                      (register! (string->symbol (format "account-~a-~a" shard index)) (self)))
                    (let loop () (recv (('call from _) (reply from 'alive))) (loop)))))
  (define shards (map start-shard (iota 1000)))
  (for-each (lambda (pid) (call pid 0)) shards)""")
send_signal([cluster.get_node_pid("a0")], signal.SIGTERM)
check_equal("a0 has exited", True,
            wait_until(lambda: "a0" not in cluster._groups["a"].get_pids(), 140))
print(*[line for line in cluster.read_logs().splitlines() if "drain" in line], sep="\n")
check_equal("the distinct replies", "(alive)", client.evaluate_source(
    "(delete-duplicates (map (lambda (pid) (capture-error (call pid 0))) shards))", 80))
