# Reads of a setting: compute ahead, then confirm

## The problem

A task or process that read a variable assigned at the REPL paid a round trip per read. A VaR with a setting took 33 times as long as one with a
constant at a round trip of 3 ms, and on 150 machines the reads saturated the clients. [An earlier cache](validated-reads.md) was removed because it
served stale values. A read must still return the latest write.

## Options

| Option | Result |
| --- | --- |
| Leases, or invalidation by the writer | Not built. A writer waits for a timeout when a reader is cut off. |
| Read once at the home, and move the later reads back to that moment | Not built. It needs no rollback, but a read could miss a write that ended before it began, which a clock or a third party can show. |
| Compute with the cached content, and confirm its version before anything is observable | Chosen. Versions never decrease, so an unchanged version proves that every cached read returned what the home held at that moment. It costs one round trip after the computation. |
| Return the versions with a task's result, and let the caller confirm them | Not built. It would save that round trip for a flat map from the cell's home. A change would rerun tasks, and cannot take a term out of a merged sum. |

The mechanism is in the process, not in the task protocol, so spawned processes get it too. `process/speculation/speculation.h` states it.

- **The checkpoint** is a copy of the process, made by the code that migrates one. A copy inside the heap was rejected, because copy-on-write
  objects redirect their readers.
- **The gate** is an allow list: a new built-in procedure waits for a confirmation until it is declared to only compute. Writes to shared cells have a
  second gate at the cell.
- **A map carries** the version and any small content of the cells that its procedure reaches, so the first read needs no fetch. A wrong hint costs a
  rollback and nothing else.
- **Confirmations are combined** per node and cell. A request may only serve processes that asked before it left. With one request in flight, a process
  would wait 1.5 round trips on average, so requests are pipelined, at least 200 µs apart.
- **A vectorized loop** reads the cell once per batch. The batch logs a read of each shared cell that its compiled paths read, even if no iteration
  took that path.

## When to take a checkpoint

A checkpoint costs a copy of the heap, so a process takes one when its uncached reads have cost as much (`SpeculationBudget`). A fixed first credit made
a cliff. These are 20 tasks at a round trip of 3 ms, in ms:

| Heap of a task | 160 KB | 1.6 MB | 16 MB |
| --- | --- | --- | --- |
| With a constant | 9 | 10 | 126 |
| First credit of 64 KB | 209 | 2,085 | timed out |
| First credit of 4 MB, and a read weighed by its round trip | 13 | 23 | 364 |
| First credit of the heap's size (chosen) | 14 | 31 | 195 |

## Measurements

All are from a 32-core machine at a load of 40 to 100, as the time with a setting over the time with a constant.

| `bench/cached_reads.scm` | Ratio |
| --- | --- |
| A vectorized loop | 1.05-1.16 |
| 500 tasks | 1.07-1.26 |
| 20,000 tasks of one read | 1.19-1.31 |
| 500 spawned processes | 0.99-1.64 |
| Tasks that also add to a counter | 0.8-1.36 |
| A scalar recursion whose leaf takes 10 ns | 2.0-2.3 |

The last was 4.3 while each read looked up the process's access log, at 30 ns. A cached view of the log brought a read to 10-13 ns.

`bench/main_job/setting_cost.py --nodes 2 --machines 2 --machine-cores 3` runs each job of the main benchmark both ways. These are medians over the jobs,
and the range is over runs:

| Round trip | Desk VaR | What-if |
| --- | --- | --- |
| 0 ms | 1.23-1.34 | 1.31-1.33 |
| 3 ms | 1.23-1.32 | 1.35-1.43 |

In one minute of `run.py` on the same cluster at 3 ms, the p50 and p99 of a desk VaR were 71 and 397 ms with a constant, and 90 and 323 ms with a
setting. Those of a what-if were 21 and 153 ms, and 27 and 135 ms.

A what-if takes about 13 ms at 3 ms, so the confirmation's round trip alone makes 1.23. The servers use 1.2 to 1.3 times the CPU. The largest part of
that is the collection of a process that suspends for its confirmation, then the checkpoint, allocation and wake-ups.

The spacing of version requests is an eighth of the time for which a cell has been in demand. A fixed 200 µs was worse: 1.39 for a desk VaR, with
1.48 times the CPU. A minimum of 0.5 or 1 ms, or a quarter in place of an eighth, gave 1.19 to 1.36, which is within the noise.

A setting that changes during a map costs rollbacks. A map of 50 pricing loops at 3 ms took 15-31 ms with no writer, 17-51 ms with a write every
50 ms, and mostly 70-380 ms (629 at worst) with one every 10 ms. It returned to 16-21 ms as soon as the writes stopped.

## Counters

`(box-update! counter (lambda (count) (+ count 1)))` sent its procedure to the home, which ran it. A procedure that only adds a number is now sent as
an addition, which a node combines like `box-add!`. For 500 tasks at a round trip of 3 ms:

| | Map, ms | Home's CPU per update, µs | Bytes per update |
| --- | --- | --- | --- |
| The procedure is sent | 43-48 | 27-31 | 408 |
| An addition is sent | 28 | 6.5 | 63 |

## Tests

`ALATE_SPECULATION=rollback` speculates on local cells too, and fails half of the confirmations. 295 cases and 188 integration tests of cells and tasks
gave their usual results with it. The simulator checks cached reads against its model of a cell. The `setting` workload of `tests/faults` records
histories while the setting changes: with kills, pauses, partitions, drains and resets, 6,722 reads were linearizable.

## What remains

- A loop stays scalar if a call that the vectorizer does not inline reads a shared cell. Cached reads in the lane evaluator were written and not kept: in
  seven sample loops the call was either inlined or too slow for batches with a constant too.
- The checkpoint is taken at the first read, so it copies what the task has allocated by then. One at the task's start would be smaller.
- A batch that finds no cached content counts as a mismatch of its variant. That is the probable reason why, in one of about 16 runs on a loaded machine,
  a loop with a setting was left scalar for a back-off period.
- A process spawned on another node carries no hints, so the first one on a node fetches the content.
- Version requests 200 µs apart keep a machine's router polling for frames while a map runs.
