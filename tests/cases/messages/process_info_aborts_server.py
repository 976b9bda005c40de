# `process-info` of a migrating process with an 11 MB heap returns or raises, and the
# servers survive, while other processes of the same client catch limit errors.
# case: exclusive severity=1
from harness import IS_CONTROL, Cluster, check_condition, check_equal

cluster = Cluster("a", node_count=2, max_memory="256M", has_namespaces=True)
output = cluster.connect_client().evaluate_source(f"""
  (define deadline (+ (current-second) {10 if IS_CONTROL else 40}))
  (define (is-finished?) (or (> (current-second) deadline) (< (length (nodes)) 2)))
  (define (exceed-share) (do () (#f) (capture-error (sobol-points 3000000 4))))
  (define (migrate-repeatedly)
    (let ((positions (iota 700000)))
      (do ((index 0 (+ index 1))) (#f)
        (capture-error (migrate! (if (odd? index) 'a0 'a1)))
        (set-car! positions index))))
  (define (spawn-watched node thunk) (receive (pid _) (spawn-monitor node thunk) pid))
  (do () ((is-finished?) 'finished)
    (let ((pids (map spawn-watched '(a0 a0 a1)
                     (list migrate-repeatedly exceed-share exceed-share))))
      (do () ((or (is-finished?) (recv (('down _ pid _) (memv pid pids)) (after 0.001 #f))))
        {"#f" if IS_CONTROL else "(capture-error (process-info (car pids)))"})
      (capture-error (for-each kill pids))))""", timeout=50)
_, abort_marker, abort_message = cluster.read_logs().partition("terminate called")
check_condition(not abort_marker, "no server aborts", " ".join(abort_message.split()[:18]))
check_equal("the output", "finished", output)
