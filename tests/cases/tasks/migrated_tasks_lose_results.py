# case: severity=2
"""The results of tasks that have migrated must arrive, also if many finish while their first node
is paused for 1 s."""

import time

from harness import IS_CONTROL, Cluster, check_equal, pause_processes

cluster = Cluster("ab")
client = cluster.connect_client()
client.run_setup(f"""
  (define end-time (+ (current-second) 2))
  (define (run-task)
    {"" if IS_CONTROL else "(migrate! 'b0)"}
    (sleep (- end-time (current-second)))
    (make-f64vector 7000 (random-real)))
  (define tasks (map (lambda (index) (async 'a0 run-task)) (iota 1600)))
  (sleep (- end-time (current-second) 0.2))""")
with pause_processes([cluster.get_node_pid("a0")]):
    time.sleep(1)
check_equal("the errors", "()", client.evaluate_source("""
  (delete-duplicates
    (filter captured-error? (map (lambda (task) (capture-error (await task) #t)) tasks)))"""))
