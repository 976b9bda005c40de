# While Ctrl-C ends a map of 300,000 sleeping tasks, their node keeps answering another client.
# case: exclusive timeout=120 severity=2
import signal

from harness import check_condition, measure_latency_after_signal

seconds = measure_latency_after_signal(signal.SIGINT, call_count=30)
check_condition(seconds < 2, "a call takes under 2 s", seconds)
