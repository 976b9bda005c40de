# A slow node delays a sum of 1.2 MB results about as little as a sum of small ones.
# case: severity=3
import statistics
import time

from harness import IS_CONTROL, Cluster, check_equal, check_speed_ratio

client = Cluster("abc", max_memory="2G").connect_client()


def measure_sum(element_count: int) -> float:
    start_time = time.monotonic()
    check_equal("the sum", "96.0", client.evaluate_source(f"""
      (define (simulate index)
        (sleep (if (eq? (current-node) 'c0) 6 0.3))
        (make-f64vector {element_count} 1.0))
      (f64vector-ref (parallel-sum simulate (iota 96)) 0)"""))
    return time.monotonic() - start_time


baseline_seconds = measure_sum(1000)
durations = [measure_sum(1000 if IS_CONTROL else 150000) for _ in range(5)]
check_speed_ratio(statistics.median(durations), baseline_seconds)
