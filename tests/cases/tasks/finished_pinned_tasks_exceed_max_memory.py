# docs/operations.md: a node's peak is usually below 1.3 times --max-memory. A process on a server
# awaits batches of 100 trivial pinned tasks for 40 s, and keeps none of them. The node must stay
# within that bound. The control does not pin the tasks.
# case: severity=2 timeout=70
from harness import IS_CONTROL, Cluster, check_condition

NODE = "" if IS_CONTROL else "'a0"
cluster = Cluster("a", max_memory="128M")
cluster.connect_client().run_setup(f"""
  (define (run-batches)
    (do ((deadline (+ (current-second) 40))) ((> (current-second) deadline))
      (for-each (lambda (task) (capture-error (await task 0.2)))
                (list-tabulate 100 (lambda (_) (async {NODE} (lambda () 1)))))))
  (run-on-node 'a0 run-batches)""", timeout=55)
peak_mib = cluster.read_peak_mib("a0")
check_condition(peak_mib <= 1.3 * 128, "a peak of at most 166 MiB", f"{peak_mib} MiB")
