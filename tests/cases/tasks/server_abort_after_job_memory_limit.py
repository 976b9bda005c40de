# A task that starts while its client uses over 95% of its share raises a limit
# error, and the node survives. That also holds after a job of another user has exited on that node
# with memory-limit.
# case: severity=1
from harness import IS_CONTROL, Cluster, check_condition, check_equal

cluster = Cluster("a", max_memory="128M", has_namespaces=True)
bob = cluster.connect_client("bob")
bob.run_setup(f"""
  (define (exhaust-memory)
    (define rows '())
    (do () (#f)
      (guard (raised (#t 'skip))
        (do () (#f) (set! rows (cons (make-vector 1000 0) rows))))))
  (capture-error {"(await (async exhaust-memory))" if IS_CONTROL
                  else "(job-result (job-submit 'eod exhaust-memory))"})""")

alice = cluster.connect_client("alice", "y")
alice.run_setup("""
  (define cache
    (spawn 'a0 (lambda ()
                 (let loop ((blocks '()))
                   (recv (('call from size)
                          (let ((block (make-bytevector size 1)))
                            (reply from (length blocks))
                            (loop (cons block blocks)))))))))
  (call cache 55000000)
  (do () ((captured-error? (capture-error (parallel-map values '(1))))) (call cache 500000))
  (call cache 500000)""")
cluster.start_machines("b")
output = alice.evaluate_source("""
  (do () ((memq 'b0 (nodes))) (sleep 0.05))
  (run-on-node 'b0 (lambda ()
                     (guard (raised ((limit-error? raised) 'finished))
                       (for-each (lambda (task) (await task 10))
                                 (list-tabulate 8 (lambda (_) (async (lambda () (sleep 0.1))))))
                       'finished)))""")
_, abort_marker, abort_message = cluster.read_logs().partition("terminate called")
check_condition(not abort_marker, "no server aborts", " ".join(abort_message.split()[:16]))
check_equal("the output", "finished", output)
