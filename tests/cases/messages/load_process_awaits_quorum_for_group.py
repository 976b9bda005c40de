# The group calls of a process of a `--load` program wait while the catalog has no quorum, and then
# succeed. The control pauses no machine.
# case: severity=2
import time

from harness import IS_CONTROL, Cluster, check_equal, pause_processes, wait_until, write_file

trigger_path = write_file("trigger.txt", "")
trigger_path.unlink()
result_path = write_file("result.txt", "")
program_path = write_file("service.scm", f"""
  (spawn (lambda ()
           (do () ((file-exists? "{trigger_path}")) (sleep 0.05))
           (group-join! 'service)
           (let ((count (length (group-members 'service))))
             (with-output-to-file "{result_path}" (lambda () (write count))))))""")
cluster = Cluster("bc")
cluster.start_machines("a", options=[f"--load={program_path}"])
with pause_processes([] if IS_CONTROL else cluster.get_pids("bc")):
    trigger_path.touch()
    time.sleep(10)
    check_equal("the count during the pause", "1" if IS_CONTROL else "", result_path.read_text())
wait_until(lambda: result_path.read_text() != "", 20)
check_equal("the count", "1", result_path.read_text())
