# Console output for a sleeping client appears afterwards, up to 4 MiB per node. A task
# writes 0.25 MiB, as 45,000 short lines.
# case: timeout=120 severity=3
import time

from harness import IS_CONTROL, Cluster, check_condition, pause_processes

LINE_COUNT = 45000
client = Cluster(has_namespaces=True).connect_client()
client.submit_source(f"""
(await (async 'a0 (lambda ()
                    (sleep 6)
                    (for-each (lambda (index) (display index) (newline)) (iota {LINE_COUNT})))))""")
time.sleep(1)
with pause_processes([] if IS_CONTROL else [client.process.pid]):
    time.sleep(0 if IS_CONTROL else 9)
lines = client.read_output(80).splitlines()
check_condition(lines == [str(index) for index in range(LINE_COUNT)], f"{LINE_COUNT} lines",
                f"{len(lines)} lines, ending with {lines[-1:]}")
