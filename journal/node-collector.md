# Freeing symbols, code, segments, cells and proxies

## Options

Reference counts or per-heap reference lists put work on every message, and counts do not free a cell whose content refers to it. The collector instead marks by
scanning one stopped process at a time, on its own thread. A message then costs one test of a flag, and a cycle costs time in proportion to the number of processes.

## When to run

| Policy | Result |
| --- | --- |
| Period of 200 times a cycle's CPU time, up to 60 s | After 20,000 redefinitions, 3 MB of code stayed for over 14 s: an expensive sweep postponed the next cycle. |
| The same, up to 4 s | 7% of all CPU under the tick load, with 13,000 mostly idle processes per node. |
| 1,000 times, up to 15 s; up to 3.5 s while the node has proxies or has just allocated 1 MB | Chosen. |

Growth of the shared space by half of what a cycle scans also starts one.

Scanning a heap linearly also sees its garbage, and an idle process never collects. So the collector asks for a major collection of a heap that refers to a proxy or
a large segment, and of a large heap that has stopped growing.

## Failure

Objects were born marked from the start of a cycle. A thread that had gathered an object's contents just before that put unmarked values in an object that was
never traced. `node_collector_test.scm` failed 12 times in 100, and 0 in 200 once objects were born marked only after the first safepoint.

## The second failure: live segments were freed

That fix left a window. Between the start of a cycle and the first safepoint objects were born unmarked, and the birth mark then changed while other threads were inside
built-in calls. A call that copied a large segment to a new instance (unmarked) and then created the small segment that points to it (marked, never traced) lost
the instance. The symptoms were another value's contents in a remote box, faults in `Census::record_object` and `GraphCopy::scan_objects`, and node-down errors for a live
node. The old test had only small values, whose allocations are nanoseconds apart. Wrong guesses, all ruled out by reading: blobs that mark only
primary instances, the spare instance, and the background pool missing the safepoint.

| Option | Verdict |
| --- | --- |
| Mark each new object wherever it is stored | About ten sites, and the next one would be forgotten. |
| A birth mark per thread, changed at its safepoint | One thread can still attach an unmarked closed segment or shared closure to another thread's marked object. |
| Queue objects for tracing in their constructor | A constructor that throws leaves a dangling entry. |
| Objects born in the window get a mark that makes them roots | Chosen. The scan for pins finds them after the second safepoint, when they are complete. An abandoned segment is flagged as not traceable. |

## Stress mode

Poisoning finds a lost object only if it is used. So the mode also traces every marked object and scans every process again after marking, and aborts on an unmarked
referent. The barriers are off between cycles, as in production, so that the fast paths for small messages are tested too.

Holders that were checked against the invariant: heaps, frames, overlays, mailboxes, send buffers, answers, exit reasons, watches, early signals, the name registry, cell
batches, payloads and blobs, the tables of instances, blobs, symbols, record types and bound objects, the decoder's symbol cache, closed segments, code attachments, weak
tables and task handles. Two were safe but leaked: a shared weak table marked a value that referred to its own key, and a finished task pinned its result, which may refer
to the task.

## What the model test found

With the root mark removed again, 6 seeds of 6 abort within the 400 steps that CI runs.

| Build | Seeds | CPU time of the servers | Failures |
| --- | --- | --- | --- |
| Release, before the fix below | 77 of 2,000 steps | 0.6 h | 0 |
| TSan, before | 98 of 200 steps | 1.1 h | 0 |
| ASan and UBSan, before | 91 of 500 steps | 0.6 h | 1 |
| ASan and UBSan, after | 250 of 500 steps | 1.6 h | 0 |
| TSan, after | 142 of 200 steps | 1.6 h | 0 |

Each seed ran on three nodes of 2 or 3 threads, four seeds in five in stress mode. The failure was a use after free in a process heap. While a process has a referrer index,
every store to an old object is remembered, but `Heap::detach` skipped the collection if nothing had been allocated. The worker then visited those slots for its next process,
and the index missed the store, so a cell that was shared later could keep a private alias. No optimized or TSan run showed it.

## Datasets in a spawned thunk

They stay read-only. A mutable copy needs a second instance of the shard, which raised the p99 of a desk VaR from 0.1 s to 0.9 s. Letting the spawned process treat the
dataset's own instance as copy-on-write costs nothing, but its pointers could not be told from those that `dataset-ref` or a cell gives the same process, so a write would
silently change those too. An error that names `thaw` is better than either.

## Values of private weak tables

The values of a table that was never sent are in a process's heap, which is scanned linearly, so a value that named its gensym or shared
key kept it alive. Leaving those pointers unmarked was rejected: they would dangle in the heap until the table's next use. WeakKeyAnalysis
only reports such keys as unreachable, and marks them anyway. Just the heaps that contain a marker symbol pay for the traversal.
