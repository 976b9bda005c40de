# CLIENT6 (docs/guarantees.md): a client's work finishes after its sleep. docs/tasks.md: "A task
# that has begun a put is rerun only after a failure". Each task of a map stores a snapshot with its
# time, and then computes. The client is suspended for 6 s, and no server fails. The tasks start
# again, and the map raises that the datasets have a different value. A drain and a hedge leave such
# tasks alone. In the control the client is suspended for 1 s.
# Cause (read in the code): at the end of the caller's epoch, an executor keeps only the attempts
# that have the claim (src/cluster/tasks/task_resumption.cpp). A put takes Exclusivity::kDatasetPut.
# case: severity=3
import time

from harness import IS_CONTROL, Cluster, check_equal, pause_processes

client = Cluster("ab").connect_client()
client.submit_source("""
  (capture-error
   (parallel-map (lambda (desk)
                   (dataset-put! (list 'snapshot desk) (list desk (current-second)))
                   (sleep 8)
                   desk)
                 '(rates credit)))""")
time.sleep(2)
with pause_processes([client.process.pid]):
    time.sleep(1 if IS_CONTROL else 6)
check_equal("the result of the map", "(rates credit)", client.read_output())
