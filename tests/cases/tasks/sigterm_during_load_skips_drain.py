# SIGTERM drains a node that has joined and has been given work, also while its
# start still waits for the --load program. A daemon moves, and a job with an effect ends.
# case: severity=1
import signal
import subprocess
import time

from harness import (ALATE, IS_CONTROL, TEMPORARY_DIRECTORY, Cluster, check_equal, send_signal,
                     wait_until, write_file)

cluster = Cluster("a", has_namespaces=True)
client = cluster.connect_client()
address, prefix = cluster._hosts["a"]
program_path = write_file("service.scm", "(sleep 4)")
node = subprocess.Popen(
    [*prefix, ALATE, "node", "--name=b0", f"--listen={address}:9100", "--threads=2",
     "--machine=a", f"--dir={TEMPORARY_DIRECTORY / 'b'}", f"--load={program_path}",
     f"--join={cluster._get_addresses('a')}"], stderr=subprocess.DEVNULL)
try:
    check_equal("b0 has joined", True,
                wait_until(lambda: "b0" in client.evaluate_source("(nodes)"), 10))
    client.run_setup(f"""
(define daemon (spawn-daemon 'b0 (lambda () (recv (('call from _) (reply from 'alive))))))
(job-submit 'report
            (lambda ()
              (await (async 'b0 (lambda ()
                                  (close-port (open-output-file "{TEMPORARY_DIRECTORY}/report"))
                                  (sleep 8)
                                  42)))))""")
    time.sleep(6 if IS_CONTROL else 1)
    send_signal([node.pid], signal.SIGTERM)
    print("exit status of the node:", node.wait(30))
    check_equal("reply of the daemon and result of the job", "(alive 42)", client.evaluate_source(
        "(list (capture-error (call daemon 'ping)) (capture-error (job-result 'report)))"))
finally:
    node.kill()
