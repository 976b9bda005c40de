# While a client sleeps, its tasks finish, "pinned or with effects". With `--nodes N` the client
# holds the catalog, so a task's dataset operations wait while it is suspended, as by Ctrl-Z.
# In the control, the client is not suspended.
# case: severity=2
import subprocess
import time

from harness import ALATE, IS_CONTROL, check_equal, pause_processes

client = subprocess.Popen([ALATE, "eval", "--nodes=2", "--threads=1", """
(define progress (box 0))
(dataset-put! 'kept 1)
(dataset-put! 'dropped 2)
(define operations
  (list (lambda () (dataset-put! 'new 3) (dataset-ref 'new))
        (lambda () (dataset-drop! 'dropped) (dataset-ref 'kept))
        (lambda () (car (datasets)))
        (lambda () (length (dataset-nodes 'kept)))))
(define tasks
  (map (lambda (operation)
         (async (lambda () (box-add! progress 1) (sleep 2) (operation))))
       operations))
(do () ((= (unbox progress) (length operations))) (sleep 0.01))
(display "started\\n")
(list (map await tasks) (datasets))"""],
                          stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
assert client.stdout
client.stdout.readline()
with pause_processes([] if IS_CONTROL else [client.pid]):
    time.sleep(15)
check_equal("the result", "((3 1 kept 2) (kept new))", client.communicate(timeout=60)[0].strip())
