# 40 processes of a client with 8 GB each get one vector of 10 MB, and read it in a task that also
# stores an integer in a box. The server has 512 MB. The control's tasks do not store.
# case: severity=2
from harness import IS_CONTROL, Cluster, check_equal

cluster = Cluster("a", max_memory="512M")
result = cluster.run_command("eval", "--threads=2", "--max-memory=8G", f"""
  (define prices (make-f64vector 1310720 1.))
  (define status (box #f))
  (define parent (self))
  (define (run-worker index)
    (let ((receipt (recv)))
      (send parent
            (guard (raised (#t (error-object-message raised)))
              (await (async (lambda ()
                              {"(unbox status)" if IS_CONTROL else "(set-box! status index)"}
                              (sleep 1)
                              (f64vector-ref receipt index))))))))
  (for-each (lambda (index) (send (spawn (lambda () (run-worker index))) prices)) (iota 40))
  (delete-duplicates (map (lambda (index) (recv)) (iota 40)))""")
check_equal("distinct results", "(1.0)", result.stdout.strip())
