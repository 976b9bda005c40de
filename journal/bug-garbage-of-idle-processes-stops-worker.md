# The garbage of idle processes stopped a worker

- **Found by:** an independent model tester.
- **Symptom:** 300 workers with under 5 MB of live data exited with `memory-limit` in a share of 128 MB.
- **Cause:** only the process that was about to be stopped collected its heap, and an idle process never does.
- **Fix:** before a process is stopped, or `spawn` or `async` is refused, the share is suspended and all of its heaps of 16 KiB or more are
  collected.
- **Cost:** one such collection per second, or per growth by 1/16 of the share, while a share is nearly full.
- **Test:** `tests/cases/tasks/garbage_of_idle_processes_stops_worker.py`.
