# After `alate drain` has exited with 0 the node can be switched off. That loses no
# daemon that migrates among (nodes), which still lists the drained node; `migrate!` may raise.
# case: severity=1
import signal
import time

from harness import IS_CONTROL, Cluster, check_equal, send_signal

DAEMON_COUNT = 30

cluster = Cluster(has_namespaces=True)
client = cluster.connect_client()
client.run_setup(f"""
  (define (run-daemon)
    (recv (('call from _) (reply from 'alive))
          (after (* 0.2 (random-real))
            (let ((destinations {"(delete 'c0 (nodes))" if IS_CONTROL else "(nodes)"}))
              (capture-error
                (migrate! (list-ref destinations (random-integer (length destinations))))))
            (run-daemon))))
  (define daemons (list-tabulate {DAEMON_COUNT} (lambda (index) (spawn-daemon 'c0 run-daemon))))""")
node_pid = cluster.get_node_pid("c0")
if cluster.run_command("drain", "c0", "--timeout=10").returncode == 0:
    time.sleep(1.15)
    send_signal([node_pid], signal.SIGKILL)
time.sleep(6)
check_equal("the number of live daemons", str(DAEMON_COUNT), client.evaluate_source(
    "(count (lambda (daemon) (eq? (capture-error (call daemon 'status 5)) 'alive)) daemons)"))
