# After `alate kill --user bob` has exited with 0, his work has stopped, also the tasks that
# his killed daemon had queued with `async`. The control queues them with `parallel-map`.
# case: severity=2
import json
import time

from harness import IS_CONTROL, Cluster, check_equal

TASK_COUNT = 3000

cluster = Cluster("a", has_namespaces=True)
body = (f"(parallel-map (lambda (index) (simulate-path)) (iota {TASK_COUNT}))" if IS_CONTROL else
        f"(for-each await (map (lambda (index) (async simulate-path)) (iota {TASK_COUNT})))")
result = cluster.run_command("eval", "--user=bob", f"""
(define (simulate-path) (do ((step 0 (+ step 1))) ((= step 2000000)) (number->string step)))
(spawn-daemon (lambda () {body}))""")
check_equal("exit status of the submission", 0, result.returncode)
time.sleep(1)
for _ in range(3):
    result = cluster.run_command("kill", "--user", "bob")
    print(result.stdout.strip())
    check_equal("exit status of the kill", 0, result.returncode)
    time.sleep(0.5)
check_equal("active users", [],
            json.loads(cluster.run_command("top", "--by=user", "--json").stdout)["users"])
