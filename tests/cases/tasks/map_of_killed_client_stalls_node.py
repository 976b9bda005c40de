# A node keeps answering another client while it cancels the 300,000 tasks of a killed one.
# case: exclusive timeout=120 severity=2
import signal

from harness import check_condition, measure_latency_after_signal

seconds = measure_latency_after_signal(signal.SIGKILL, call_count=60)
check_condition(seconds < 0.4, "a call takes under 0.4 s", seconds)
