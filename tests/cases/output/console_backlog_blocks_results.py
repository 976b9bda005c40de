# After a client has slept for 6 s, `await` returns the result of a new task, also
# while other processes of the client keep printing.
# case: severity=2
import time

from harness import IS_CONTROL, Cluster, check_equal, pause_processes

client = Cluster("a", has_namespaces=True).connect_client()
client.run_setup("""
  (do ((index 0 (+ index 1))) ((= index 500))
    (spawn 'a0 (lambda () (sleep 1) (do () (#f) (display " ") (sleep 0.01)))))
  (sleep 0.5)""")
with pause_processes([] if IS_CONTROL else [client.process.pid]):
    time.sleep(0 if IS_CONTROL else 6)
check_equal("the result", "42", client.evaluate_source(
    "(begin (sleep 3) (capture-error (await (async (lambda () 42)) 15)))"))
