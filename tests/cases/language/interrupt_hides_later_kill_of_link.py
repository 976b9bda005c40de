# A link that an interrupted evaluation made to an older process stays, so a later kill of that
# process ends the evaluation that is then running. The control links in an evaluation of its own.
# case: severity=3
import signal
import time

from harness import IS_CONTROL, Cluster, check_condition

client = Cluster("a").connect_client()
client.run_setup("(define server (spawn 'a0 (lambda () (recv))))")
if IS_CONTROL:
    client.run_setup("(link server)")
client.submit_source("(recv)" if IS_CONTROL else "(begin (link server) (recv))")
time.sleep(1)
client.process.send_signal(signal.SIGINT)
client.read_output()
output = client.evaluate_source("(begin (kill server) (recv (after 3 'not-reported)))")
check_condition("exit reason killed" in output, "the exit reason killed", output)
