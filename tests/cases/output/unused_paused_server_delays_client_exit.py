# A paused machine delays a map only by milliseconds (docs/tasks.md#failures), but the program then
# waits about 3.5 s for it at exit, although it has no output or file there. The control omits the
# pause.
# case: severity=3
import time

from harness import IS_CONTROL, Cluster, check_condition, check_equal, pause_processes

cluster = Cluster("abc")
client = cluster.connect_client()
with pause_processes([] if IS_CONTROL else cluster.get_pids("c")):
    check_equal("result", "1", client.evaluate_source("(await (async 'a0 (lambda () 1)))"))
    start_time = time.monotonic()
    client.submit_source("(exit)")
    client.process.wait()
    seconds = time.monotonic() - start_time
check_condition(seconds < 2, "an exit within 2 s", f"{seconds:.1f} s")
