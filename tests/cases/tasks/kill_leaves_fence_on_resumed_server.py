# `alate kill` kills only the processes that exist, or "start or arrive meanwhile". If a server is
# paused during the command, it must not kill jobs and tasks that start after the command has
# exited. It reads the buffered kFence when it resumes, but no kRelease. The control has no pause.
# case: severity=2 timeout=120
import time

from harness import IS_CONTROL, Cluster, check_equal, pause_processes

cluster = Cluster("abc")
client = cluster.connect_client()
for node in ("c0", "a0", "b0"):
    client.run_setup(f"""
      (for-each (lambda (index)
                  (job-submit (string-append "{node}-" (number->string index))
                              (lambda () (parallel-map (lambda (_) (sleep 1000)) (iota 6)))))
                (iota 6))""")
    with pause_processes([] if IS_CONTROL else [cluster.get_node_pid(node)]):
        cluster.run_command("kill", "--user", "alice")
    time.sleep(2)
    check_equal("the result of a job submitted 2 s after the command", "435",
                client.evaluate_source(f"""
      (capture-error
        (job-result
          (job-submit 'after-{node}
                      (lambda () (parallel-sum (lambda (index) (sleep 0.3) index) (iota 30))))
          10))"""))
