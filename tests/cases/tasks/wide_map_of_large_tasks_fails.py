# A map needs memory only for the tasks for which a worker is free. On two workers, 100
# short tasks that each begin by allocating 16 MB finish in a share of 128 MB.
# case: severity=2
from harness import IS_CONTROL, Cluster, check_equal

map_width = 2 if IS_CONTROL else 100
cluster = Cluster("a", max_memory="256M", has_namespaces=True)
check_equal("the output", "finished", cluster.connect_client().evaluate_source(f"""
  (define (simulate-median _) (median (f64vector-tabulate (lambda (_) (random-real)) 2000000)))
  (capture-error
    (do ((task-count 0 (+ task-count {map_width}))) ((= task-count 200) 'finished)
      (parallel-map simulate-median (iota {map_width}))))""", timeout=45))
