# Ctrl-C arrives while `alate kill --user` waits for a paused server. That server resumes, so the
# command starts its next round during its exit, and a second Ctrl-C ends it at once. A later job
# of that user runs. The control lets the command finish.
# case: timeout=90 severity=2
import signal
import subprocess
import time

from harness import ALATE, IS_CONTROL, Cluster, check_equal, pause_processes, send_signal

cluster = Cluster("abc", has_namespaces=True)
first_paused_pid, second_paused_pid = cluster.get_node_pid("c0"), cluster.get_node_pid("b0")
send_signal([first_paused_pid], signal.SIGSTOP)
command = subprocess.Popen([*cluster._hosts["x"][1], ALATE, "kill", "--user=alice",
                            "--connect", cluster._get_addresses("a")])
interrupted_pids = [] if IS_CONTROL else [command.pid]
time.sleep(1.5)
# The exit waits 1 s for the acknowledgement of this server.
with pause_processes([second_paused_pid]):
    send_signal(interrupted_pids, signal.SIGINT)
    time.sleep(0.3)
    send_signal([first_paused_pid], signal.SIGCONT)
    time.sleep(0.4)
    send_signal(interrupted_pids, signal.SIGINT)
command.wait()
time.sleep(5)
check_equal("the results of a map and of a job", "((-1 -2) 7)",
            cluster.connect_client().evaluate_source("""
  (list (capture-error (parallel-map - '(1 2)))
        (capture-error (job-submit 'later (lambda () (sleep 0.1) 7)) (job-result 'later)))"""))
