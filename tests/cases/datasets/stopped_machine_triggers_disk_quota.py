# A user whose replicas take less than half of each disk can still put and submit while one of three
# machines is stopped for over 60 s, as for a backup. In the control no machine stops.
# case: timeout=150 severity=2
import atexit
import subprocess
import time

from harness import IS_CONTROL, Cluster, check_equal

cluster = Cluster("abc", max_memory="1G", has_namespaces=True)
cluster.stop_machines("abc")
for machine in "abc":
    address, prefix = cluster._hosts[machine]
    mount_holder = subprocess.Popen(
        [*prefix, "unshare", "--mount", "sh", "-ec",
         'mount -t tmpfs -o size=400m,mode=700 tmpfs "$0"; echo; exec cat',
         cluster._directories[machine]], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    atexit.register(mount_holder.kill)
    assert mount_holder.stdout and mount_holder.stdout.readline()
    cluster._hosts[machine] = (address, ["nsenter", f"--target={mount_holder.pid}", "--user",
                                         "--net", "--mount", "--preserve-credentials"])
cluster.start_machines("abc")

client = cluster.connect_client()
# Each disk has 186 MB of usable space, and this takes 88 MB.
client.run_setup("""
  (do ((index 0 (+ index 1))) ((= index 22))
    (dataset-put! index (make-bytevector 4000000 index)))""")
if not IS_CONTROL:
    cluster.drain_node("c0")
    cluster.stop_machines("c")
time.sleep(72)
check_equal("results of a put and a submission", "(stored report)", client.evaluate_source("""
  (list (capture-error (dataset-put! 'rate 0.031) 'stored)
        (capture-error (job-submit 'report (lambda () 1))))"""))
