# What a task has written to a file is visible once its result is, also if a daemon on the task's
# node has opened the port. The control's task runs on another node than the port's home.
# case: severity=1
from harness import IS_CONTROL, TEMPORARY_DIRECTORY, Cluster, check_equal

cluster = Cluster("ab")
DEFINITIONS = f'(define (get-path index) (format "{TEMPORARY_DIRECTORY}/report-~a" index))'
cluster.connect_client().run_setup(DEFINITIONS + """
(call (spawn-daemon 'a0 (lambda ()
                          (register! 'reports (self))
                          (let loop ()
                            (recv (('call from index)
                                   (reply from (open-output-file (get-path index)))))
                            (loop))))
      0)""")
client = cluster.connect_client()
client.run_setup(DEFINITIONS)
check_equal("files that lack the output of a finished task", "0", client.evaluate_source(f"""
(length (filter (lambda (index)
                  (let ((port (call (whereis 'reports 'a0) index)))
                    (await (async '{"b0" if IS_CONTROL else "a0"} (lambda () (write index port))))
                    (let ((content (call-with-input-file (get-path index) read)))
                      (close-port port)
                      (not (eqv? index content)))))
                (iota 100 1)))"""))
