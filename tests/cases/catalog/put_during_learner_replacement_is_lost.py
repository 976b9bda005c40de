# With two machines, a put that returns survives the loss of the voter's disk, also if the learner's
# disk has write errors meanwhile. The control has no write errors.
# case: timeout=150 severity=1
import time

from fault_disk import FaultDisk
from harness import IS_CONTROL, Cluster, check_equal, run_alate

cluster = Cluster("")
disk = FaultDisk(cluster, "b")
cluster.start_machines("ab")
client = cluster.connect_client()
client.run_setup("(dataset-put! 'first 1) (sleep 2)")
disk.select_fault = lambda operation, inode: (
    "error" if operation == "write" and "/data/" in inode.path and not IS_CONTROL else None)
output = client.evaluate_source("""
  (let ((parent (self)))
    (for-each (lambda (index)
                (spawn (lambda ()
                         (let ((name (string->symbol
                                      (string-append "put-" (number->string index) "-end"))))
                           (sleep (* index 0.01))
                           (send parent (capture-error (dataset-put! name 1) name))))))
              (iota 100))
    (filter symbol? (map (lambda (index) (recv (result result))) (iota 100))))""", 90)
check_equal("first character of " + output, "(", output[0])
confirmed_names = output.strip("()").split()
cluster.kill_machines("ab")
cluster.wait_for_exit("b")
disk.clear_faults()

print(f"{len(confirmed_names)} of 100 puts were confirmed")
check_equal("exit status of cluster recover", 0,
            run_alate("cluster", "recover", "--dir", disk.path).returncode)
cluster.start_machines("b")
time.sleep(5)
client = cluster.connect_client()
check_equal("confirmed puts that are lost", [],
            [name for name in ["first", *confirmed_names]
             if client.evaluate_source(f"(capture-error (dataset-ref '{name}))") != "1"])
