# A long call "delays only its own process". Two clients have each written one byte to a file system
# that hangs. Their tasks, which use no file, then block every worker of the node, so a third user's
# task neither runs nor fails. In the control, the writes succeed.
# case: severity=2
from fault_disk import FaultDisk
import harness

cluster = harness.Cluster("a")
disk = FaultDisk(cluster, "c")
writers = [cluster.connect_client(user="alice") for _ in range(2)]
bystander = cluster.connect_client(user="bob")
if not harness.IS_CONTROL:
    disk.select_fault = lambda operation, inode: "hang" if operation == "write" else None
for index, writer in enumerate(writers):
    writer.run_setup(f"""
(spawn 'a0 (lambda ()
             (call-with-output-file "{disk.path}/report-{index}"
               (lambda (port) (display 1 port)))))
(sleep 0.5)
(do ((index 0 (+ index 1))) ((= index 20)) (async 'a0 (lambda () index)))
(sleep 2)""")
harness.check_equal("the result of another user's task", "42", bystander.evaluate_source(
    "(capture-error (await (async 'a0 (lambda () 42)) 10))"))
