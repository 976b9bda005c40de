# A sum of large results exceeds the memory limit near its end

- **Found by:** A run of `wide_sum_exceeds_max_memory` on a loaded machine.
- **Symptom:** With `--max-memory 128M`, a node's peak exceeded 256 MiB in 7 of 36 loaded runs, and reached 445 MiB.
- **Cause:** A sixteenth of the tasks were hedged at once as stragglers. Relays cannot merge those results, and kept them uncharged. Also, a part's charge ended with the merge that was running at its arrival, which does not include it.
- **Fix:** At most about 8 MiB of results are hedged at a time, and a charge lasts through the next merge too. In 51 loaded runs, one peak was then 259 MiB and the others at most 222 MiB. That one is not explained.
- **Cost:** A second round trip per large part. A slow machine delays a sum of large results for longer: 3.4 s instead of 1.2 s in `large_sum_waits_for_slow_node`, an expected failure that a model tester wrote. It took 4 to 9 s until ended hedges were replaced every 30 ms.
- **Failed attempts:** The limit on hedges alone left one peak of 263 MiB in 15 runs.
- **Test:** `wide_sum_exceeds_max_memory`, unchanged.
