"""A `dataset-put!` that is in progress when its client sleeps for 5 s finishes after the wake."""
# case: severity=3

import time

from harness import IS_CONTROL, Cluster, check_equal, pause_processes

client = Cluster("abc").connect_client()
client.submit_source("""
(let ((parent (self)) (deadline (+ (current-second) 4)))
  (define (put-datasets writer)
    (do ((index 0 (+ index 1))) ((> (current-second) deadline) 'stored)
      (dataset-put! (format "paths-~a-~a" writer index) (make-f64vector 100000 (random-real)))))
  (for-each (lambda (writer)
              (spawn (current-node)
                     (lambda () (send parent (capture-error (put-datasets writer))))))
            (iota 8))
  (delete-duplicates (map (lambda (writer) (recv)) (iota 8))))""")
time.sleep(1)
if not IS_CONTROL:
    with pause_processes([client.process.pid]):
        time.sleep(5)
check_equal("the outcomes of the puts", "(stored)", client.read_output())
