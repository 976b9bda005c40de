# The watchdog misses a starved worker

- **Found by:** An intermittent failure under AddressSanitizer.
- **Symptom:** A suspended worker stayed in the idle scheduling class, in about 1 of 100 suspensions.
- **Cause:** The watchdog was asleep. If it woke just after a worker had reported progress, it relied on the worker's stall timer, which a worker without a core cannot set again.
- **Fix:** It checks an active worker again after 250 ms. Before, 9 of 14 runs of 90 suspensions failed; now none does.
- **Cost:** Four wake-ups per second on a busy node.
- **Failed attempts:** None.
- **Test:** `test_a_starved_worker_leaves_the_idle_class_although_it_holds_the_node_lock`, unchanged.
