# Finished pinned tasks exceeded --max-memory

- **Found by:** a model tester, in the fix of [bug-cancel-misses-processes-of-finished-task.md](bug-cancel-misses-processes-of-finished-task.md).
- **Symptom:** A loop of awaited and dropped pinned `async` calls took a node of 128 MiB to 367 and 412 MiB, against 115 and 121 MiB before that fix.
- **Cause:** The dispatcher polled a weak pointer to each finished group about once in 5 s. That pointer kept the group's whole allocation, and the scope stayed open, both uncharged. So the memory grew with the rate of calls.
- **Fix:** The group has a guard whose destructor queues the serial of its scope. Each retention ends up to four queued scopes, and a timer ends the rest. So the open scopes are bounded by the peak number of handles. The same loop now peaks at 125 MiB (one run).
- **Options:** Faster polling would still be a race against the rate of calls. Ending the scope in the destructor would need the node's lock inside a garbage collection. Neither was built.
- **Cost:** One allocation and two uncontended locks per retained scope. Live handles are no longer polled.
- **Test:** `finished_pinned_tasks_exceed_max_memory`
