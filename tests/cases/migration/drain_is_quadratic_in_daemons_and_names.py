# A drain of 1,000 daemons with 100 names each ends within its timeout. The control has one name
# per daemon.
# case: timeout=150 severity=2
from harness import IS_CONTROL, Cluster, check_equal

cluster = Cluster()
client = cluster.connect_client()
client.run_setup(f"""
  (define (start-shard shard)
    (spawn-daemon 'a0
                  (lambda ()
                    (do ((index 0 (+ index 1))) ((= index {1 if IS_CONTROL else 100}))
                      (register! (string->symbol (format "account-~a-~a" shard index)) (self)))
                    (let loop () (recv (('call from _) (reply from #t))) (loop)))))
  (for-each (lambda (pid) (call pid 0)) (map start-shard (iota 1000)))""")
result = cluster.run_command("drain", "a0", "--timeout=15")
check_equal("the output of the drain", "a0 is drained", result.stdout.strip())
