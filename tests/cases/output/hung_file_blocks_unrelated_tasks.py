# A long call "delays only its own process". While one process's write to a file hangs, as on a lost
# NFS server, every other task and remote send of its client on that node hangs too, although they
# use no file. In the control, the write succeeds.
# case: severity=2
from fault_disk import FaultDisk
import harness

cluster = harness.Cluster("a")
disk = FaultDisk(cluster, "c")
client = cluster.connect_client()
if not harness.IS_CONTROL:
    disk.select_fault = lambda operation, inode: "hang" if operation == "write" else None
client.run_setup(f"""
(spawn 'a0 (lambda ()
             (call-with-output-file "{disk.path}/report" (lambda (port) (display 1 port)))))
(sleep 1)""")
harness.check_equal("the result of a task that uses no file", "42", client.evaluate_source(
    "(capture-error (await (async 'a0 (lambda () 42)) 8))"))
