# After `alate kill --user` has exited with 0, none of that user's daemons runs, also if they
# were migrating or spawning their successors on other nodes.
# case: severity=2
from harness import IS_CONTROL, Cluster, check_equal

cluster = Cluster("a", node_count=4, has_namespaces=True)
observer = cluster.connect_client()
observer.run_setup("""
  (define (count-steps count)
    (recv (('call from _) (reply from count) (count-steps 0))
          ('step (count-steps (+ count 1)))))
  (define counter (spawn 'a0 (lambda () (register! 'counter (self)) (count-steps 0))))
  (call counter 'reset)""")
node_expression = "(current-node)" if IS_CONTROL else "(list-ref (nodes) (random-integer 4))"
for step in ["(migrate! (select-node)) (run-step)", "(spawn (select-node) run-step)"] * 4:
    cluster.connect_client("bob").run_setup(f"""
      (define counter (whereis 'counter 'a0))
      (define (select-node) {node_expression})
      (define (run-step) (when (zero? (random-integer 20)) (send counter 'step)) {step})
      (for-each (lambda (index) (spawn-daemon run-step)) (iota 50))""")
    if cluster.run_command("kill", "--user", "bob").returncode != 0:
        continue
    observer.run_setup("(sleep 3) (call counter 'reset) (sleep 1)")
    check_equal(f"messages in the fourth second after the kill of {step}", "0",
                observer.evaluate_source("(call counter 'reset)"))
