# A job that is submitted 5 s after `alate kill --user` has exited runs, also if Ctrl-C ended the
# command while it waited for a paused server. The control lets the command finish.
# case: timeout=90 severity=2
import signal
import subprocess
import time

from harness import ALATE, IS_CONTROL, Cluster, check_equal, pause_processes

cluster = Cluster("abc", has_namespaces=True)
with pause_processes([cluster.get_node_pid("c0")]):
    command = subprocess.Popen([*cluster._hosts["x"][1], ALATE, "kill", "--user=alice",
                                "--connect", cluster._get_addresses("a")])
    time.sleep(2)
    if not IS_CONTROL:
        command.send_signal(signal.SIGINT)
command.wait()
time.sleep(5)
check_equal("the results of a map and of a job", "((-1 -2) 7)",
            cluster.connect_client().evaluate_source("""
  (list (capture-error (parallel-map - '(1 2)))
        (capture-error (job-submit 'later (lambda () (sleep 0.1) 7)) (job-result 'later)))"""))
