# A failed --load start failed other users' jobs

**Found by** a model tester. **Test:** `operations/failed_load_start_fails_jobs`.

The node had joined and taken work, and the program's failure threw past the drain. It now kills the program's own processes, so that the drain does not spread half a program, and then stops as for SIGTERM. The failure is reported later by the time of that drain.

A model tester of that fix showed that `cluster start` killed its other nodes as soon as the first had reported (`operations/failed_load_start_of_several_nodes_fails_jobs`). With `--load`
it now sends them SIGTERM and waits. A node that drains after a failed start ignores that signal, which would otherwise count as a second one.

The same tester showed that a SIGTERM which was already pending killed such a node (`operations/sigterm_before_failed_load_skips_drain`). Keeping the signal blocked covers that too.
