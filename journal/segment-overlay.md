# Overlay or copy-on-first-write

## Problem

With copy-on-first-write, each process that sets one field of a shared 50 MB graph gets 50 MB. 20,000 of them need 1 TB.

## Options

1. Copy-on-first-write. It is the parent of the commit "Overlay a process's few writes on a shared large graph", and remains the fallback.
2. A per-process table, with a sentinel in the slot and a barrier on every load. The design study measured 0.04-0.27 ns per load. It was not built: every program would
   pay, and every C++ built-in that reads a span of slots would need the barrier.
3. Apply the process's writes to an instance that it has exclusively while it runs, and undo them when it is descheduled. Loads and the native tier are unchanged,
   since a store into the shared space already takes the slow path. If its instance is busy, the process takes another, at the cost of a major collection.

## Measurements

`bench/sending/large_graph.scm -- writers`, one server with 4 threads, native tier on, a shared machine. The first two rows are three alternating runs.

| Writers | Design | Per writer | Resident growth |
| --- | --- | --- | --- |
| 20 | 1 | 119-139 ms | 1,054 MB |
| 20 | 3 | 12-50 ms, mostly creating the instances | 154-254 MB |
| 20,000 | 3 (one run) | 39 µs | 175 MB |

The compute benchmarks were not rerun for this, because option 3 changes no generated code. It adds one null test per activation.

## Decision

Option 3, with option 1 where it is cheaper or the only one that works: a segment under 256 KB, a heap over a sixteenth of the segment, more than 512 slots, more writes than
an eighth of the segment's words, a second segment, a fill or block copy into a string or numeric vector, an insertion or deletion in a hash table
that hashes addresses, and a send of the written graph.

A write that overflows the overlay cannot restart its built-in, which may have made other writes. It succeeds, the instance is retired, and the next collection copies it.

Known cost: a written value that points back into the graph keeps the overlay, and so the segment, until the process exits.
