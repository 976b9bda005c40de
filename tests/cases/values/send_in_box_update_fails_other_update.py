# An update that adds to a second local box succeeds while that box's update sends a remote box
# after an unrelated `define`. The control omits the `define`.
# case: severity=3
from harness import IS_CONTROL, Cluster, check_equal, pause_processes

cluster = Cluster()
client = cluster.connect_client()
client.run_setup("""(define (get-rate) 1)
  (define remote (await (async 'c0 (lambda () (box (get-rate))))))
  (define count (box 0))
  (define total (box 0))
  (await (async 'a0 (lambda () (list count total))))
  (define (add-total old) (box-add! count 1) (+ old 1))
  (define (start-writer parent)
    (spawn (lambda ()
             (sleep 0.3)
             (send parent (list 'done (capture-error (box-update! total add-total)))))))""")
if not IS_CONTROL:
    client.run_setup("(define (get-rate) 2)")
with pause_processes([cluster.get_node_pid("c0")]):
    result = client.evaluate_source("""(begin
      (start-writer (self))
      (box-update! count (lambda (old) (send (self) remote) (+ old 1)))
      (recv (('done result) result)))""")
check_equal("the result of the other update", "1", result)
