# Scenario S2: one cyclic structure of 12 MB is sent 100 times to each of four processes, which
# store each receipt in a box on another server. The control stores only its length.
# case: severity=3
from pathlib import Path

from harness import IS_CONTROL, Cluster, check_condition

cluster = Cluster("ab", max_memory="4G")
cluster.connect_client().run_setup(f"""
  (define graph (vector-tabulate (lambda (index) (cons index #f)) 524280))
  (vector-for-each (lambda (pair) (set-cdr! pair graph)) graph)
  (define latest (await (async 'b0 (lambda () (box #f)))))
  (define parent (self))
  (define (store-receipts)
    (set-box! latest {"(vector-length (recv))" if IS_CONTROL else "(recv)"})
    (send parent #t)
    (store-receipts))
  (define workers (map (lambda (_) (spawn-link 'a0 store-receipts)) (iota 4)))
  (do ((count 0 (+ count 1))) ((= count 100))
    (for-each (lambda (worker) (send worker graph)) workers)
    (for-each (lambda (worker) (recv)) workers))""")
status = Path(f"/proc/{cluster.get_node_pid('b0')}/status").read_text()
peak_megabytes = int(status.partition("VmHWM:")[2].split()[0]) // 1024
check_condition(peak_megabytes < 600, "a peak below 600 MB at the box's home", peak_megabytes)
