# Lost updates: collected proxies, forwarded snapshots, and code that is not recompiled

This follows [lost-update-snapshots.md](lost-update-snapshots.md), which named a possible fix for each. Times are from a machine with a load average of 55 to 80 on 32 cores.

## The log forgets only dead cells

The log dropped a cell that its node did not have, once the process had used 4,096 others. If the cell came back, a computed store overwrote an update (`lost_update_of_collected_proxy`).

Now such an entry moves to an *archive*, without loss: its words as varints, in a hash table. It returns when the process uses the cell. Each time the archive has doubled, the process asks the homes which cells
they have collected, and removes those at its next eviction. It never waits, and no answer means that the entry stays. A cell of the node itself needs no query. Since nothing is forgotten, the eviction time,
the rule for unknown reads and the key for "any cell" in a task's outcome are deleted.

| Option | Why not |
| --- | --- |
| The node keeps the id of each collected proxy, as the earlier notes proposed | It misses a read that was imported from a reply, whose cell the node never had, and a process that has migrated. |
| The home's id in each entry | The same for imported reads: a trailer has only hashes. |
| Asking every node | 8 bytes and a lookup per cell and node. A client that is no peer would still be missed. |
| An archive of only the last read's version, in 16 bytes | A restored entry has a last read but no times, so the rule for unknown reads rejects `(for-each store! boxes contents)` for boxes that were ever written. |
| A hash with a 27-bit tag of the home and 36 bits of the serial | Refs use the same serials, which would wrap within a day. |

The hash is now `mix(node) xor serial`. Its top 23 bits find the home among the known nodes, cells of one node never collide, and a node confirms that a hash is its own by decoding the serial.
After 2^40 serials the tag no longer matches, which only keeps entries. A home keeps a moved cell registered, and the cells of an exited server are never dead, because a drain may have moved them.
Those of an exited client are dead by their tag alone, so each exited client has a chance of 2^-23 to be taken for one that this node has never contacted.
The entries for cells of such an uncontacted client stay until the process ends.

A client that imports the reads of remote boxes, 2,000 per reply:

| Boxes | Before | After | The process's memory after a collection |
| --- | --- | --- | --- |
| 1 million that stay alive | 6.3 s, peak 26 MB | 8.3 and 8.9 s, peak 223 and 298 MB | 79 MB; the full entries would take 600 |
| 1 million that die | 6.3 s, 31 MB | 7.0 and 8.4 s, 115 and 172 MB | 23 MB |
| 4 million that die | 25.7 s, 30 MB | 34.0 s, 205 MB | |

Dead cells cost that much because their home collects them late. A million short-lived local boxes take 3.0, 4.8 and 2.7 s in place of 3.2, 5.5 and 2.2.
`archived_reads_test.scm` runs random programs with 1 and with 14,000 other cells between a read and a store, and compares the outcomes. The code before this change fails it.

## A server that passes on a snapshot's replies

It exported each read of the snapshot at each reply. The export is now cached and frozen, so its caller receives a snapshot too.

**Wrong guess:** that two consecutive exports are equal if the log has no other change. A stale import becomes the last read only of a cell that has none, so it appears in one export and not in the next.
An export with a stale read is therefore not cached. The first plan also invalidated the cache at any use of the log, which a counter of requests would do at each call. Only a use of a snapshot's cell does.

In µs per call, with 4,000 cells, in three alternating runs:

| Call | Before | After |
| --- | --- | --- |
| Direct | 1.6, 2.0, 1.3 | 2.6, 1.3, 2.4 |
| Forwarded | 5,425, 3,520, 3,216 | 4.8, 4.1, 2.8 |
| Forwarded to two servers in turn | 7,270, 6,428, 4,995 | 6.1, 4.2, 5.1 |
| Forwarded by a server that updates and reads another shared box | 6,990, 6,694, 3,779 | 8.8, 4.1, 12.3 |

A server that uses one of the snapshot's cells at each call still pays for all of them. `forwarded_reads_test.scm` compares random programs with snapshots of 3 and of 150 cells.

## Code that is not recompiled

**A closure from `eval` is now recompiled**, if it calls a top-level procedure and names a box or an assigned top-level variable. The earlier notes called keeping its source a leak. But the tracker already bounds
the sources of files, by 16 MB and then by their closures, and the replay log is pruned in the same way. Other forms from `eval` are still not kept, so code without cells pays nothing.

10,000 such forms take 0.72, 0.81 and 0.63 s in place of 0.68, 0.78 and 0.49. The peak after 60,000 is 226 MB in place of 198. Then 2,000 redefinitions that each change the callee's reads, with a new closure after each,
took 8.8 to 12.9 s in place of 0.7 to 1.1, because each scanned the 12,000 sources. Forgetting a source as soon as it has no closure gives 3.0 and 5.2 s. The rest is the search for closures, as for a dependent definition.

**A running call stays open.** The proposed mechanism let the shared path of an atomic form ask whether a callee's new summary returns a read, and then check the last read. This pair defeats it.
In both, a running call redefines `(get-amount is-doubled?)` as `(if is-doubled? (read-and-overwrite!) 1)`, and then adds its result to the total.

| Program | At the store |
| --- | --- |
| `(get-amount #t)`, which loses an update | One read, then another process's write |
| It displays `(read-and-overwrite!)`, and then uses `(get-amount #f)`, which is correct | The same |

The summaries and the logs are equal. Only the clock at the start of the operand separates them, and the cell may be unshared then, so each update with a callee would load it, also in programs that share nothing.
A mark that the new callee sets fails too: the second program can display `(get-amount #t)`. Raising at the redefinition rejects it as well. It is now `running_update_ignores_earlier_read`.

What could work: load the clock only in procedures that reach `eval` or `load` by name, and ask the namespace, which a running call's process has. That is right only if the list of such procedures is complete,
and needs the interval of each `let` behind an operand, so it was not built.

## Current costs

A process keeps up to 600 bytes for each shared cell that it has used and its node still has, and up to 150 for any other, until the cell's home says that it has collected the cell, or is a client that has exited.
A server that passes on a reply which depends on many cells takes about 1 µs for each, in its first three such replies after it has used one of those cells or their reads have changed.
