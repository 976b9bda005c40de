# A drain lets a task without effects finish, or reruns it. It does not move the task's child,
# whose message to its parent would then be an outside effect that forbids the rerun.
# case: severity=2
from harness import IS_CONTROL, Cluster, check_equal

cluster = Cluster()
client = cluster.connect_client()
client.run_setup("""
  (define (child-stays? index)
    (let ((parent (self)) (node (current-node)))
      (spawn-link (lambda ()
                    (do ((count 0 (+ count 1)))
                        ((or (= count 200) (not (eq? node (current-node)))))
                      (sleep 0.01))
                    (send parent (current-node))))
      (eq? (recv) node)))
  (define tasks (map (lambda (index) (async (lambda () (child-stays? index)))) (iota 24)))""")
if not IS_CONTROL:
    check_equal("the exit status of the drain", 0, cluster.run_command("drain", "c0").returncode)
check_equal("the number of moved children", "0",
            client.evaluate_source("(count not (map await tasks))"))
