# The client of a wide job

## The problem

Of 500 desk VaRs that ran one after another on 8 nodes, the slowest 15 were 6 loops of over 590 `async` calls, 3 maps that return lists or hash tables from over 260 shards, and 6 jobs on at most 7 shards that read snapshots.
The last kind is the servers' [short blocks](loop-short-blocks.md). The others cost their client 45-100 ms of CPU, where the median job costs 8.

The roofline for 850 tasks with 6 MB of results is about 12 ms: 3 to receive and decrypt, 3 to decode, 3 to merge, and 3 µs per task. A fresh page adds 0.7 ms per MB, and 1,000 hash tables touch 40 MB.

Runs alternated job by job on one cluster, at a host load of 65 to 105 on 32 cores. Two runs of one build differ by up to 10%.

## Changes

| Change | Measured on | Before | After |
| --- | --- | --- | --- |
| A structure that a loop of tasks captures again is moved to a segment, from 1 KB instead of 64 KB. | Client CPU ms for 700 calls that capture 56 KB | 79-106 | 14-15 |
| | The same with 5.6 KB | 19-26 | 13 |
| `async` takes the node's lock only if some level may be congested. | Mean CPU / latency ms for 300-1,000 calls | 50 / 82 | 49 / 79 |
| A worker in a loop of `async` transmits every 500 µs instead of 100. | The same | 49 / 79 | 43 / 73 |
| The first results of a map start a thread that faults in the memory for all. | First jobs that return 300-1,000 hash tables | 54 / 77 | 53 / 69 |
| | Lists and f64vectors | 34 / 66 | 34 / 60 |

Together, as mean CPU / latency in three runs: loops of `async` from 51 / 101, 57 / 108 and 55 / 116 to 47 / 87, 49 / 92 and 48 / 100. Wide maps went from 34 / 68, 36 / 82 and 44 / 89 to 35 / 70, 34 / 73 and 44 / 90 at a load of
100, where the second thread finds no core: that gain is not established. The median desk VaR and the what-if did not change.

**The thread that faults in memory was removed again**; commit f4ad0c54 has it. It gained only with an idle core, in one run, and it wrote page tables of a block that the allocator already owned again, whose pages the allocator could then fail to count.

**The move was removed again too**; commit f4ad0c54 has it. The book then crossed to each node twice, as a part and as a moved segment: 200 tasks sent 166-206 KB instead of 80-87, and 24-31 KB instead of 5-11 when nested.
`captures_test.scm` exceeded its bound once under ThreadSanitizer. The main job's gain above had come from the other changes. It counted the parts that `split_capture` finds among its recent ones, so only a true repetition triggers it. A write between two tasks undoes it. Without a backoff, a write every 20 calls in a heap of 3 MB took 430-490 ms instead of 110-150.
With it, that takes 105-250 instead of 80-120, which is the remaining cost of this change. Structures that overlap, or that reach a cell, are still copied for each task.

## What gained nothing

- **`MADV_POPULATE_WRITE` on the thread that needs the pages.** Touching took 0.64-0.75 ms per MB, populating 256 KB at a time 0.60-0.67, and huge pages 2.6. An earlier entry expected a third less.
- **Fewer receive buffers.** One input buffer for all connections, one queue of frames instead of two, and not discarding an outgrown buffer each saved 3-6% of the faults, and together 10%. CPU time stayed at 41 ms.
- **An interval of 1 ms**, and **leaving the transmission to the polling thread**: both were within the noise of 500 µs.

## Not built

- **Decoding while a map waits.** Decoding is mostly page faults, and doing it early would change errors, memory limits and migration.
- **Another wire form.** A hash table takes 12 bytes per entry and a list 10, against 8. Their memory in the heap is what costs.

## What remains

The calling thread now spends about 20 µs per `async`, so such a loop waits for the servers, which relay and place each call by itself. A first desk VaR is submitted after 6.5 ms, and a later one after 3.
The difference is mostly native compilation of the code that builds the book, and first touches of memory.
