# After `alate drain` has exited with 0 the node can be switched off. That loses no daemon that a
# client or a server has spawned there by name since. In the control, they are spawned on b0.
# case: severity=1
import signal
import time

from harness import IS_CONTROL, Cluster, check_equal, send_signal

cluster = Cluster()
client = cluster.connect_client()
client.run_setup(f"""
  (define (serve-calls) (recv (('call from _) (reply from 'alive) (serve-calls))))
  (define (start-daemon)
    (let ((daemon (spawn-daemon '{"b0" if IS_CONTROL else "c0"} serve-calls)))
      (call daemon 'status)
      daemon))""")
node_pid = cluster.get_node_pid("c0")
cluster.drain_node("c0")
time.sleep(0.55)
client.run_setup("""
  (define daemons
    (list (start-daemon) (run-on-node 'a0 start-daemon) (run-on-node 'b0 start-daemon)))""")
send_signal([node_pid], signal.SIGKILL)
time.sleep(1)
check_equal("the statuses", "(alive alive alive)", client.evaluate_source(
    "(map (lambda (daemon) (capture-error (call daemon 'status 5))) daemons)"))
