# A client monitors a process until it gets a limit error. The process then migrates, and its former
# node is killed. No monitor reports the live process as down. The control stops below the limit.
# case: severity=3
import time

from harness import IS_CONTROL, Cluster, check_equal

monitor_count = 50000 if IS_CONTROL else 1000000
cluster = Cluster("a", node_count=3, max_memory="64M")
owner, flooder = cluster.connect_client("bob"), cluster.connect_client()
owner.run_setup("""
  (define (serve-calls) (recv (('call from _) (reply from 'alive))) (serve-calls))
  (define server (spawn 'a1 (lambda () (register! 'server (self)) (serve-calls))))
  (call server #t)""")
flooder.run_setup(f"""
  (define server (whereis 'server 'a1))
  (guard (raised ((limit-error? raised) #f))
    (do ((count 1 (+ count 1))) ((> count {monitor_count}))
      (monitor server)
      (when (= 0 (modulo count 2000)) (sleep 0.002))))""")
time.sleep(1.5)
cluster.drain_node("a1")
time.sleep(1)
cluster.kill_node("a1")
time.sleep(6)
check_equal("the reply of the process", "alive", owner.evaluate_source("(call server #t)"))
check_equal("the count of down messages", "0", flooder.evaluate_source(
    "(let loop ((count 0)) (recv (('down _ _ _) (loop (+ count 1))) (after 1 count)))"))
