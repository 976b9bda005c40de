# A map of short tasks exceeded its share

- **Found by:** an independent model tester.
- **Symptom:** 1,000 tasks of 4 MB that each blocked once before allocating got a limit error.
- **Cause:** admission starts another task whenever one has begun to run, so hundreds had started before any had grown.
- **Fix:** `MapThrottle` suspends the started tasks of a map that are still small while the large ones keep every worker busy or hold half
  of the free memory.
- **Cost:** a small task may wait for its large siblings, until none has ended for 10 s. Tasks that exceed 256 KiB early and grow much more
  later needed [another fix](bug-stepwise-growth-exceeds-memory-share.md).
- **Test:** `tests/cases/tasks/short_tasks_exceed_memory_share.py`.
