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
