# JOB9: a result that waits in memory for disk space is stored once there is space. A drain must not
# fail its job by a rerun on a server that has no memory for the result. The control has no drain.
# case: timeout=90 severity=2
import shutil
import time

from harness import IS_CONTROL, Cluster, check_equal
from tmpfs_disk import mount_tmpfs

FREE_BYTE_COUNT = 60 << 20
cluster = Cluster("abc", has_namespaces=True)
filler_paths = []
for machine in "bc":
    cluster.stop_machines(machine)
    mounted_directory = mount_tmpfs(cluster, machine, "size=900m", has_data=True)
    cluster.start_machines(machine)
    filler_paths.append(mounted_directory / "filler")
for path in filler_paths:
    with path.open("ab", 0) as filler:
        while shutil.disk_usage(path.parent).free > FREE_BYTE_COUNT:
            filler.write(bytes(1 << 20))
client = cluster.connect_client()
client.run_setup("""
  (define (get-field job key) (cdr (assq key (job-status job))))
  (define (submit-job-on node)
    (let retry ((index 0))
      (let ((name (list node index)))
        (job-submit name (lambda ()
                           (if (or (eq? (current-node) node) (> (get-field name 'run-count) 1))
                               (make-bytevector 90000000 1)
                               0)))
        (if (eq? node (get-field name 'node)) name (retry (+ index 1))))))
  (define job-names (map submit-job-on '(a0 b0 c0)))
  (sleep 4)""")
check_equal("the states before the drain", "(running running running)",
            client.evaluate_source("(map (lambda (job) (get-field job 'state)) job-names)"))
if not IS_CONTROL:
    cluster.run_command("drain", "b0", "--timeout=5")
    time.sleep(3)
for path in filler_paths:
    path.unlink()
check_equal("the sizes of the results", "(90000000 90000000 90000000)", client.evaluate_source("""
  (begin (sleep 8)
         (map (lambda (job) (capture-error (bytevector-length (job-result job 10))))
              job-names))"""))
