# A task opens a file, and calls a daemon on its node that writes to that port. The write is in the
# file when the task's result is visible on another node. The control's writer is not a daemon.
# case: severity=1
from harness import IS_CONTROL, TEMPORARY_DIRECTORY, Cluster, check_equal

client = Cluster("a").connect_client()
client.run_setup(f"""
(define (get-path index) (format "{TEMPORARY_DIRECTORY}/report-~a" index))
(define formatter
  ({"spawn" if IS_CONTROL else "spawn-daemon"}
   'a0 (lambda ()
         (let loop ()
           (recv (('call from (port value)) (write value port) (reply from #t)))
           (loop)))))""")
check_equal("files of 100 that lack the write", "0", client.evaluate_source("""
(count (lambda (index)
         (await (async 'a0 (lambda ()
                             (call formatter (list (open-output-file (get-path index)) index)))))
         (not (eqv? index (call-with-input-file (get-path index) read))))
       (iota 100))"""))
