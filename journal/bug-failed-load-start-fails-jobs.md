# A failed --load start failed other users' jobs

**Found by** a model tester. **Test:** `operations/failed_load_start_fails_jobs`.

The node had joined and taken work, and the program's failure threw past the drain. It now kills the program's own processes, so that the drain does not spread half a program, and then stops as for SIGTERM. The failure is reported later by the time of that drain.
