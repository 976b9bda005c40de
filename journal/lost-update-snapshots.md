# Lost updates: repeated snapshots, and reads before the first send

This follows [lost-update-pins.md](lost-update-pins.md), which left six silent cases.

## A reply from a snapshot

A server that answers from a snapshot of 4,000 cells has 4,000 reads behind each reply. Importing them takes 650 µs, against 1 µs for the call, so the server sent them to each caller
once. After the caller had read a cell itself, a store of a later reply overwrote an update: a size selected the answer.

The aim was the exact behavior of an import at every reply, in constant time. Two observations make that possible.

- The earlier notes said that a lazy import needs "a way to have a dropped snapshot sent again". The transfer of blobs is that. The server freezes the encoding at its first repetition, and every message
  refers to it: a pointer on one node, and a hash between two. The server's list of 256 callers and the compiler's passing of `from` are deleted.
- They also said that the log cannot give each read a time inside each call. But an entry keeps only five read times. So the receiver keeps the last five times of each snapshot, and applies them to
  a cell's entry, in order, when it next uses that. Nothing else changes an entry in between, so the result is that of the eager import.

A process keeps 8 snapshots, and applies one to all its cells before it drops it. Both limits select only a path. A reply no longer merges its own last reads into the carried ones, which would decode the
snapshot: they go into a second carrier inside the first.

In µs, with 4,000 cells, in three alternating runs at a load average of 42 on 32 cores:

| Operation | Before | After |
| --- | --- | --- |
| A local call | 1.2, 0.8, 1.1 | 1.9, 4.5, 1.8 |
| A call and a store of its reply | 1.8, 1.4, 3.1 | 2.6, 5.8, 9.1 |
| A remote call | 27, 43, 26 | 32, 39, 48 |
| A `send` from the snapshot, which always carried the reads | 647, 648, 661 | 2.1, 2.0, 2.0 |
| A call through a server that passes the reply on | 2.5, 2.3, 2.0 | 3,134, 3,286, 3,324 |

The last row is the price. That server used to drop the reads, and now exports all of them at each reply, adjusted by its own reads and writes, as it does for a small snapshot.
Passing the snapshot on by reference would take constant time, but is stricter than the small case if the server has written one of the cells, so the size would again select the answer.
Caching the export while the server's log has no other change would be exact. It was [built later](lost-update-archive.md).

`snapshot_reads_test.scm` runs random programs with snapshots of 3 and of 150 cells, and compares all outcomes. The code before this change fails it.

## A loop variable that was read before the first send

The shadow of a loop variable held the cell itself, which stood for its *last* read. Once the loop had sent the cell and read it again, a task got the newer read.
Now a shadow, or the reads passed for an argument, replaces a cell that is already shared by its last read at once. So a cell that remains was unshared, and stands for version 0.
The code for an unshared cell is unchanged. A short loop over a shared one takes 0.38 to 0.49 µs in place of 0.32 to 0.34, for that encoding.

`test_lost_updates.py` used to send the cell first in every program with a loop. It now does so only if the loop guards a pinned store, and passes 200 seeds.
**Wrong guess:** that this would close every loop. Without that remaining condition it found the path below, through a tested loop variable.

## What stays open

The first, second and fourth rows were [closed later](lost-update-first-send.md).

| Path | Loses an update | Is correct | What would separate them |
| --- | --- | --- | --- |
| A test of an unshared cell around a procedure value | `(when-idle total (lambda () (add-and-read! total) (set-box! total 2)))` | `(when-idle total list)`, and then the same lambda, to reset the box | Only a mark of the test's extent |
| A callee that reads before and after the first send | It returns the first content | Its caller made the first read, and it returns the second | Only a time for the unshared read |
| `lost_update_of_collected_proxy` | It read this remote box before 24,000 others | It read another one | A record for each live cell that the process has read |
| `lost_update_in_code_that_is_not_recompiled` | The new callee returns the content | It prints the content and returns 1 | The callee's new summary, at the time of the store |
| `lost_update_through_added_parameter`, `lost_update_through_untracked_paths` | See [the earlier table](lost-update-pins.md#paths-that-stay-open) | The same text | Nothing |

In the first pair the process executes the same test, reads, sends and store in the same order, and `when-idle` calls its thunk in tail position, so no frame remains to be found at the first send. Failing closed
on a flag that the test sets would reject the second program. A mark must be set before anyone knows whether the cell will be shared, so each test of an unshared cell would pay for it: a pin takes 70 ns or more, against 2.5 now.

The third and fourth are not impossible, but cannot be closed by failing closed, and each needs a new mechanism ([the outcome](lost-update-archive.md)):

- The earlier notes say that a node cannot tell a dead remote cell from one that will return. Its home can. A node could keep the hash of each collected proxy registered, and ask the homes in batches which are gone.
  But a process that scans a million live remote cells in batches, in bounded memory today, would then keep 600 MB. So it also needs the compact second tier of the log, and about 200 lines in all.
- The old code needs no clock loads, as those notes assumed: only the shared path of an atomic form would ask whether an operand's callee now returns a read, and then check the last read.
  But summaries live in the compiler of the defining process, and would have to travel with every procedure. A flag for "some callee was redefined" rejects the correct program.
