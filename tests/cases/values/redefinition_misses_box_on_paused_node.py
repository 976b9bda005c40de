# After a `define`, a process that receives a box with a task's procedure gets the new result or an
# error, also if the home of the box is paused during the send. The control does not pause it.
# case: severity=1
from harness import IS_CONTROL, Cluster, check_condition, pause_processes

cluster = Cluster()
client = cluster.connect_client()
client.run_setup("""(define (get-rate) 1)
  (define model (await (async 'c0 (lambda () (box #f)))))
  (define reader
    (spawn 'a0 (lambda ()
                 (let ((cell (recv))) (recv (('call from _) (reply from ((unbox cell)))))))))""")
client.run_setup("(await (async 'a0 (lambda () (set-box! model (lambda () (get-rate))))))")
client.run_setup("(define (get-rate) 2)")
with pause_processes([] if IS_CONTROL else [cluster.get_node_pid("c0")]):
    result = client.evaluate_source("(guard (raised (#t 'raised)) (send reader model) 'sent)")
if result == "sent":
    result = client.evaluate_source("(guard (raised (#t 'raised)) (call reader 'get))")
check_condition(result in ("2", "raised"), "2 or an error", result)
