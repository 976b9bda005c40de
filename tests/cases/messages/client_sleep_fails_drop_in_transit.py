# A client's processes finish after its sleep, also if a put or a drop was in progress.
# The control does not sleep.
# case: severity=3
import time

from harness import IS_CONTROL, Cluster, check_equal, pause_processes

cluster = Cluster("abc")
client = cluster.connect_client()
client.run_setup("""
  (define parent (self))
  (define (replace-datasets worker-index deadline)
    (do ((index 0 (+ index 1))) ((> (current-second) deadline) 'finished)
      (dataset-put! (list worker-index index) (iota 3000))
      (dataset-drop! (list worker-index index))))
  (define (start-worker index)
    (let ((deadline (+ (current-second) 26)))
      (spawn (lambda () (send parent (capture-error (replace-datasets index deadline)))))))""")
client.submit_source("(delete 'finished (map (lambda (pid) (recv)) (map start-worker (iota 64))))")
for _ in range(3):
    time.sleep(1.5)
    with pause_processes([] if IS_CONTROL else [client.process.pid]):
        time.sleep(7)
check_equal("the errors", "()", client.read_output())
