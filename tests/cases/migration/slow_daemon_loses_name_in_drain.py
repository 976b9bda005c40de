# The daemons of a draining node find each other's names throughout, and a later daemon starts with
# them. That holds if one cannot move for 7 s, because it waits in a map. In the control the map
# takes 2 s. The fault depends on a random choice, so the case repeats the drain.
# case: timeout=120 severity=1
from harness import IS_CONTROL, Cluster, check_equal

cluster = Cluster("ab", 4)
client = cluster.connect_client()
client.run_setup("""
  (define (run-pricer seconds)
    (register! 'pricer (self))
    (parallel-map (lambda (index) (sleep seconds)) (iota 2))
    (recv))
  (define (count-misses miss-count)
    (recv (('call from _) (reply from miss-count))
          (after 0.05 (count-misses (if (whereis 'pricer) miss-count (+ miss-count 1))))))""")
for _ in range(3):
    client.run_setup(f"""
      (define pricer (spawn-daemon 'a0 (lambda () (run-pricer {2 if IS_CONTROL else 7}))))
      (sleep 0.2)
      (define gateway (spawn-daemon 'a0 (lambda () (count-misses 0))))""")
    result = cluster.run_command("drain", "a0")
    check_equal("the output of the drain", "a0 is drained", result.stdout.strip())
    check_equal("the failed lookups of the gateway, and of a later daemon", "(0 0)",
                client.evaluate_source("""
      (let ((later-daemon (spawn-daemon 'a0 (lambda () (count-misses 0)))))
        (sleep 0.3)
        (list (call gateway #f) (call later-daemon #f)))"""))
    client.run_setup("(kill pricer) (sleep 0.5)")
    cluster.run_command("undrain", "a0")
