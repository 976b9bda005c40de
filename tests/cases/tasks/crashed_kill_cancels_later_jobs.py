# If `alate kill --user` gets SIGKILL while it waits for a paused server, the jobs that it has
# prepared are cancelled, and a later job runs. The control lets the command finish.
# case: timeout=90 severity=2
import subprocess
import time

from harness import ALATE, IS_CONTROL, Cluster, check_equal, pause_processes

cluster = Cluster("abc", has_namespaces=True)
client = cluster.connect_client()
client.run_setup("(for-each (lambda (name) (job-submit name (lambda () (sleep 5)))) (iota 9))")
with pause_processes([cluster.get_node_pid("c0")]):
    command = subprocess.Popen([*cluster._hosts["x"][1], ALATE, "kill", "--user=alice",
                                "--connect", cluster._get_addresses("a")])
    time.sleep(2)
    if not IS_CONTROL:
        command.kill()
command.wait()
time.sleep(12)
check_equal("the running jobs, and the result of a later job", "(() 7)", client.evaluate_source("""
  (list (filter (lambda (name) (eq? 'running (cdr (assq 'state (job-status name))))) (iota 9))
        (capture-error (job-submit 'later (lambda () 7)) (job-result 'later)))"""))
