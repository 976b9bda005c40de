# JOB9 (docs/jobs.md): a job's checkpoint does not take the disk space that its `dataset-put!`
# needs. The disk has 45 MB above its reserve, and a job puts the 30 MB of its map. The map takes 7
# s, so a checkpoint of 29 MB is stored first. In the control the map ends before the first
# checkpoint.
# case: severity=2 timeout=70
import shutil

from harness import IS_CONTROL, Cluster, check_equal
from tmpfs_disk import mount_tmpfs

FREE_BYTE_COUNT = (100 + 45) << 20  # The reserve is a quarter of the disk.
cluster = Cluster("a", max_memory="2G", has_namespaces=True)
cluster.stop_machines("a")
mounted_directory = mount_tmpfs(cluster, "a", "size=400m", has_data=True)
cluster.start_machines("a")
client = cluster.connect_client()
client.run_setup("(dataset-put! 'ready #t) (sleep 1)")
with (mounted_directory / "filler").open("ab", 0) as filler:
    while shutil.disk_usage(mounted_directory).free > FREE_BYTE_COUNT:
        filler.write(bytes(1 << 20))
client.run_setup(f"""
  (define (simulate-paths index)
    (when (= index 0) (sleep {0 if IS_CONTROL else 7}))
    (f64vector-tabulate (lambda (_) (random-real)) 131072))
  (job-submit 'eod
    (lambda () (dataset-put! 'paths (parallel-map simulate-paths (iota 30))) 'stored))""")
check_equal("the job's result", "stored",
            client.evaluate_source("(capture-error (job-result 'eod 45))", 50))
