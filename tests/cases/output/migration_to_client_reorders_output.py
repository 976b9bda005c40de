# The lines of a process appear once and in order. A process prints on c0 while its client sleeps,
# and migrates to the client as soon as that wakes. In the control, it migrates to b0.
# case: severity=1
import time

from harness import IS_CONTROL, Cluster, check_equal, pause_processes

LINE_COUNT = 100_000

cluster = Cluster()
client = cluster.connect_client()
client.run_setup(f"""
  (define destination {"'b0" if IS_CONTROL else "(current-node)"})
  (define main (self))
  (spawn 'c0 (lambda ()
               (sleep 1)
               (do ((index 0 (+ index 1))) ((= index {LINE_COUNT}))
                 (display (string-append (number->string index) "\\n")))
               (let retry-migration ()
                 (guard (raised ((node-down-error? raised) (sleep 0.001) (retry-migration)))
                   (migrate! destination)))
               (display "last\\n")
               (send main 'done)))""")
with pause_processes([client.process.pid]):
    time.sleep(8)
lines = client.evaluate_source("(recv ('done 'done))").split("\n")
check_equal("the last lines", ["last", "done"], lines[-2:])
check_equal("whether the lines are consecutive", True,
            lines[:-2] == list(map(str, range(LINE_COUNT))))
