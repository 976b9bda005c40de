# With two machines, a job's log of over 2 KiB needs both disks. If the learner's is full, the job
# still has its result, and the log keeps its end and says that it was cut. The control leaves the
# space free.
# case: timeout=60 severity=3
import shutil

from harness import IS_CONTROL, Cluster, check_equal
from tmpfs_disk import mount_tmpfs

FREE_BYTE_COUNT = 60 << 20
cluster = Cluster("ab", has_namespaces=True)
cluster.stop_machines("b")
mounted_directory = mount_tmpfs(cluster, "b", "size=400m", has_data=True)
cluster.start_machines("b")
with (mounted_directory / "filler").open("ab", 0) as filler:
    while not IS_CONTROL and shutil.disk_usage(mounted_directory).free > FREE_BYTE_COUNT:
        filler.write(bytes(1 << 20))
client = cluster.connect_client()
client.run_setup("""
  (job-submit 'report (lambda () (for-each (lambda (n) (format #t "line ~a~%" n)) (iota 3000)) 1))
  (job-result 'report 20)""")
check_equal("the first line of the log",
            '"line 0"' if IS_CONTROL else '"[earlier output is dropped: no disk has space for it]"',
            client.evaluate_source("(read-line (open-input-string (job-log 'report)))"))
check_equal("the result, and whether the log has its last line", "(1 #t)", client.evaluate_source(
    """(list (job-result 'report) (string-suffix? "line 2999\\n" (job-log 'report)))"""))
