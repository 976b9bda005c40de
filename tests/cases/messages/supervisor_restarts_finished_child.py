# A supervisor never restarts a child that has exited with `normal`, also if a sibling fails
# at the same time.
# case: severity=1
from harness import IS_CONTROL, check_equal, run_alate

result = run_alate("eval", f"""
  (define parent (self))
  ;; The consumer finishes once the producer has exited.
  (define (run-producer) (send parent (list 'producer (self))) (recv) (error "the feed is closed"))
  (define (run-consumer) (send parent (list 'consumer (self))) (monitor (recv)) (recv))
  (define (restarts-finished-child? index)
    (supervise '{"one-for-one" if IS_CONTROL else "one-for-all"} (list run-producer run-consumer))
    (let ((producer (recv (('producer pid) pid)))
          (consumer (recv (('consumer pid) pid))))
      (monitor consumer)
      (send consumer producer)
      (sleep 0.01)
      (send producer 'fail)
      (let* ((reason (recv (('down _ _ reason) reason)))
             (is-restarted (recv (('consumer _) #t) (after 0.05 #f))))
        (recv (('producer _) #t))
        (and (eq? reason 'normal) is-restarted))))
  (let ((restart-count (count restarts-finished-child? (iota 40))))
    (sleep 0.1)
    (list 'restart-count restart-count))""")
check_equal("the restarts of a child that exited with normal", ["(restart-count 0)"],
            [line for line in result.stdout.splitlines() if line.startswith("(restart-count")])
