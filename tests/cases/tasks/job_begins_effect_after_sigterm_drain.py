# SIGTERM on the only server fails no job: one without effects starts again after the restart, and
# the node waits for one that has begun an effect. This job reaches its effect just after the drain
# has ended, while the node waits for the acknowledgement of a client that was killed. The control
# sends the signal after the effect has begun.
# case: timeout=120 severity=2
import signal
import time

from harness import (IS_CONTROL, TEMPORARY_DIRECTORY, Cluster, check_equal, send_signal,
                     wait_until)

cluster = Cluster("a")
for index, delay in enumerate([0.3, 0.6]):
    client, killed_client = cluster.connect_client(), cluster.connect_client("bob")
    killed_client.run_setup("(datasets)")
    killed_client.process.kill()
    node_pid = cluster.get_node_pid("a0")
    signal_time = time.time() + 2
    effect_time = signal_time + (-0.5 if IS_CONTROL else delay)
    client.run_setup(f"""
      (job-submit {index} (lambda ()
                            (sleep (max 0 (- {effect_time} (current-second))))
                            (call-with-output-file "{TEMPORARY_DIRECTORY}/report" newline)
                            (sleep 3)
                            'finished))""")
    time.sleep(max(0, signal_time - time.time()))
    send_signal([node_pid], signal.SIGTERM)
    check_equal("a0 has exited", True, wait_until(lambda: not cluster.get_pids("a"), 40))
    cluster.stop_machines("a")
    cluster.start_machines("a")
    check_equal(f"the result of a job whose effect is {delay} s after SIGTERM", "finished",
                cluster.connect_client().evaluate_source(f"(capture-error (job-result {index}))"))
