# After an unrelated `define`, a `box-update!` that sends a box and spawns with it runs once and
# commits, while the home of that box is paused. The control omits the `define`.
# case: severity=3
from harness import IS_CONTROL, Cluster, check_equal, pause_processes

cluster = Cluster()
client = cluster.connect_client()
client.run_setup("""(define (get-rate) 1)
  (define counter (await (async 'c0 (lambda () (box (get-rate))))))
  (define send-count (box 0))
  (await (async 'a0 (lambda () (box? send-count))))
  (define (count-send count)
    (send (self) counter)
    (spawn (lambda () (box? counter)))
    (+ count 1))""")
if not IS_CONTROL:
    client.run_setup("(define (get-rate) 2)")
with pause_processes([cluster.get_node_pid("c0")]):
    results = [client.evaluate_source("(capture-error (box-update! send-count count-send))")
               for _ in range(3)]
check_equal("the results of the updates", ["1", "2", "3"], results)
check_equal("the number of messages", "3", client.evaluate_source(
    "(cdr (assq 'mailbox-length (process-info (self))))"))
