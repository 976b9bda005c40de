# The memory of a sum grew with its width

- **Found by:** an independent model tester.
- **Symptom:** a `parallel-sum` of 4 MB results reached 1.5 GiB on a node with `--max-memory 128M`.
- **Cause:** nothing slowed the tasks or a relay when the merges were slower.
- **Fix:** the producer of a large part keeps its charge, or holds its next partial sum, until the receiver's running merges have ended
  (`SumMerger`). That alone left a peak of 400 MiB, mostly free memory at the top of malloc's arenas, and running large merges one at a time
  did not lower it. So while memory is scarce, malloc maps buffers of 1 MiB or more.
- **Cost:** a round trip per large part. Large allocations are slower on a node above 3/4 of `--max-memory`.
- **Test:** `tests/cases/tasks/wide_sum_exceeds_max_memory.py`.
