# Identity in shared cells

## The problem

`eq?` compares addresses, and a node knew an object of another node only through the hash of its whole segment. Every mechanism that sent or kept
whole segments needed a cap, and each cap fell back to another answer:

| Cap | Fallback | Case |
| --- | --- | --- |
| 4,096 segments, 16,384 references, 8 MB, a quarter reachable, 32,768 entries per node | The chain was merged into a new segment, so each read gave new objects | `remote_reads_break_identity_in_very_long_list` |
| Segments in replies for the updated cell, or of 1 KB | A remote update got a copy | `remote_update_copies_part_of_other_cell` |
| 16 MB per receipt, 64 MB per node | Distinct receipts became one object | `huge_private_copies_are_aliased_in_cell`, `dead_receipt_copies_break_identity_after_migration` |
| 2 MB and 8 MB for tasks | Likewise | `tasks_alias_large_receipts_in_cell` |
| 16 MB of a dataset that a thunk does not reach | A rerun got a copy | `job_rerun_copies_part_of_large_dataset` |
| 256 stored continuations | The copy was resumed, with read-only data | none |

Raising the caps had been tried twice, and undone: see [larger bundles](bug-larger-bundles-exceed-memory-of-receiver.md) and
[receipt copies](bug-receipt-copies-exceed-share-of-smaller-server.md). The cases of those regressions constrain every design below.

The rule now: a part of a cell's content is one object on every node, distinct objects stay distinct, and a cap selects only a slower path or a limit error.

## Objects travel with names

An object's name is (segment id, offset). Options for a content beyond the bundle limits:

| Option | Result |
| --- | --- |
| Send whole segments, as a model reviewer had proposed | Not coded. A store costs its receiver 0.9 KB, so 8 lists of 25,000 take 180 MB at a reader whose share is 64 MB (`cell_reads_exceed_share_of_smaller_reader`). A list cut to 1.6 MB would bring 160 MB. |
| Partly filled segments at their final addresses | Not coded. The collector, `get_reach` and every other scan would race with the filling, and a partial segment has no hash. |
| An *excerpt*: the merged segment, plus a table of names, and a weak directory per node from names to addresses | Chosen. An excerpt is an ordinary immutable segment, so chunking, admission, accounting and the collector are unchanged. It costs 16 bytes per run of objects, and 80 in the directory. |

The hard case is a whole segment that arrives after an excerpt of it. It then stays unregistered, and a payload that refers to it is resolved by copying
what is not yet known into a further excerpt. That is the same code that imports an excerpt. Bundles stay, as the path that transfers only new stores.

- A content that points to an unregistered segment stays unregistered too. Resolving it in place would make the sender's pin keep the receiver's
  large segment alive, and its blob would keep each reader's excerpt alive at the home. Other segments, such as captures, are resolved in place.
- A dataset is named by its hash, not its id. The id covers only the name, which a refused put of another value has too, and the put compares the two.
  The cost: after an upgrade that changes the wire encoding of segments, a stored thunk's part of a large dataset is a copy again. Thunks whose
  dataset has at most 16 MB more are still stored whole, which does not depend on that hash.
- **Wrong guess:** only segments that a store has made need names. A store that has the size of an earlier one is moved first, so 7 of 60 updates in
  `remote_update_retains_whole_source_content` still brought whole segments (8 MB instead of under 2). Any content with a blob now has names.
- The proposal for jobs was to fetch the dataset at a rerun. An annotation with the names needs no protocol and works after a drop.

### Identity retains memory

`remote_update_retains_replaced_stored_batch` passed only because the row was a copy. With identity, the row is the batch's object on both nodes, and keeps
2.4 MB alive per step, as it always has in a local update. The proposal had missed that.

| Option | Result |
| --- | --- |
| Move the row, or free the pages around it, in the node collector | Not coded. Readers have no barrier, and blobs depend on whole segments. |
| Spread the elements of a large content over up to 16 segments | The case passed once and then failed, at 100 MB. Storing 100,000 lists took 100 ms instead of 65, and sending that content 69 ms instead of 25, because its closed form copies each object through a hash table. |
| The same, only if the mean object has 128 bytes | Chosen. That store is no slower than before. A row of a content of small objects still keeps all of it alive. |
| Also move a stored value only if its middle or last object has been stored before, not if it merely has a similar size | Chosen. Moved contents are not split, and each was held twice. The case then passed in every run. |

## Receipts

A store always copies. The copy's blob has the id and depends on the original, and the blob table replaces the table of copies.

- The earlier attempt at a stepwise copy hung, because only a blob with a body is resumed and awaited. A large copy now has a body of one byte, so the
  transfer protocol is unchanged, and the copy passes admission with its real size.
- The creator's original was recognized by an id on the segment, so a receipt that came back after the original had been dropped was taken for it. It is now an
  entry among the receipt ids, which a receipt erases.

### The home's memory

`stored_receipts_inflate_home_memory` stores 400 receipts of 12 MB. The home's peak, in five alternating runs on a loaded machine:

| Version | Peak in MB | Time |
| --- | --- | --- |
| 0.3.0, which aliases most of the 400 | 100 to 246 (up to 825 in earlier runs) | 1.0 to 1.8 s |
| Every store copies | 1,006 to 1,235 | 6.4 to 8.2 s |
| And the home waits after each 64 MB | 172 to 174 | 6.8 to 10.1 s |

The cause is the sender's pins, not the home's collector. A copy costs no transfer, so it arrives at the speed of `memcpy`, and stays pinned until a sweep of the
sender, once a second, finds its own copy freed, or until the pins reach a quarter of `--max-memory`: 1 GB, the second row. In 0.3.0 the peak depended on how often the sender's
collector freed room under its cap between two sweeps. Waiting makes the home ask for the release of its pins. The proposal to wait at the sender would not have released any.

### Tasks

| Option | Result |
| --- | --- |
| Copy at the capture | 24 workers that only count progress take 200 MB per node ([measured earlier](bug-progress-counter-copies-receipt-per-worker.md)). |
| Map the same pages at several addresses | Not coded. It helps only data without pointers. |
| Switch at the first store, as proposed | Incomplete: a task that has not stored must find the object that another task of its map has stored. |
| Switch at the first such store, or at a read while the node has the copy | Chosen. A read costs one comparison of counters. |

- Captured receipts have a segment kind of their own. Otherwise the creator's tasks would store the address that stands for every other receipt.
- The ids are the last object of the capture, so tasks, jobs and updates carry them with no change of protocol.
- Only the captured objects that reach a receipt move to the switched capture. A cell may already hold the others.
- Parameter bindings and the raised value of an update leave the process read-only without the ids, so they switch first.

## Captured parts

A model tester found the last threshold for tasks: tasks that captured `(unbox b)` and deleted its rows with `eq?` deleted nothing with 3 or 100 rows, and all with 5,000.
A capture copied a small part of a segment, and shared a large one. It now refers to the parts, and the old threshold only selects between an excerpt and the whole segment.

Referring to contents and datasets is not enough, because a row that a task or an update has stored stays in its capture's segment, and a stored literal in its code's.

| Option | Result |
| --- | --- |
| Refer to all read-only data, as a remote update does | Not coded. Captures have no names, so a nested task that uses one row would bring its parent's whole capture, with no cell involved. |
| Mark the segments that a content reaches, and refer to those | Chosen. A store and an arrival scan each new segment once. |
| Write the marks in every segment reference | Not coded. The hash of a blob would depend on the node's history, and switched captures need one hash. Only payloads carry marks, so a capture that refers to a marked segment is marked itself. |

- A moved structure that holds a part stays open, as one with a literal of its code does. Its closed form would have a copy.
- **Wrong guess:** stubs need an exception. A task already carries the definitions for the stubs that it reaches. But a node that had never had a cell skipped that search, so a nested task raised.
- A job stores a dataset whole only if it reaches much of it. Otherwise each job that captures a row would store up to 16 MB.
- The copy of a dataset that arrives after one of its rows is now easy to cause, and held the directory's lock. With 10 million rows, another task's cell operations on that node waited 3.7 s.
  A long copy now locks for each lookup and starts again after a conflict: they wait 0.15 s.

Three alternating runs with two servers, at a load average of about 45 on 32 cores:

| Operation | Before | After |
| --- | --- | --- |
| A map of 4 tasks that captures private data and a literal | 221 to 255 µs | 211 to 311 µs |
| A task that captures a content of 100 rows | 111 to 180 µs | 100 to 148 µs |
| Of 50,000 rows | 264 to 344 µs | 325 to 531 µs |
| Of 2,000 stores | 0.6 to 1.1 ms | 1.7 to 2.4 ms |
| A local store of a small list | 1.1 to 1.5 µs | 1.3 to 1.4 µs |
| A task that captures a row of 1 million, then loads the dataset | 97 to 115 ms | 688 to 804 ms |

## Jobs

A job's capture copied a small part of a content, so a job that deleted a captured row with `eq?` deleted nothing with 3 or 100 rows, and one with 5,000. A job now captures as a task does.
That settles the first run, which uses the submitted payload. A rerun decodes the stored thunk, in which nothing said which object a part was.

| Option | Result |
| --- | --- |
| Names in the stored thunk, as for datasets | Not coded. A row that a task has stored stays in its capture's segment, and a literal in its code's. Those have no names: their identity is the hash of the whole blob. |
| The holders of a job's references keep the whole payload | Not coded. Both holders can be on one machine, while the cell's home is on another. The rerun would then get copies, and could not tell that from a restart of the whole cluster. |
| The rerun asks every server for those blobs | Not coded. An unreachable server would select the answer. |
| **The stored thunk also has the payload and its blobs in the wire encoding**, with the wire version | Chosen. A rerun decodes the same bytes as the first run. A release with another wire version uses the portable form, which is right because no cell survives such an upgrade. |

The archive was the format of the codec's tests and fuzzer, so it needed only node-bound objects and the reuse of blobs that the node has. Only a thunk that reaches a content or a marked segment has one.

- The portable form marks the parts of contents. Without that their stubs would be inactive after an upgrade, and call the old definitions, where the former copy had the new ones.
- A marked capture often holds a client's cell that the job does not reach. If the payload has one, `job-submit` decides by a copy of the thunk, as `spawn-daemon` does.

From `job-submit` to the result with one server, in three alternating runs at a load average of 42 on 32 cores. Other jobs are unchanged.

| The job captures a content of | Before | After |
| --- | --- | --- |
| 100 rows | 0.41, 0.43, 0.86 ms | 0.99, 1.22, 0.81 ms |
| 50,000 rows | 13.5, 12.0, 13.8 ms | 24.2, 24.5, 24.1 ms |

## Continuations that a cell still holds

Dropping the oldest of 256 records broke a shared stack of escape continuations, which had worked by resuming a copy: after 1,000 pushes and pops, the outer one raised.

| Option | Result |
| --- | --- |
| Keep every record | Not coded. A daemon that stores its continuation in a loop would grow without bound. |
| Keep those that any cell holds | Not coded. An original usually reaches its cell, so neither would ever be freed. |
| Keep those that the last 8 cells hold | Chosen. The search runs once per 256 records or 4 MB, or per what those cells hold if that is more. |

For a remote cell the process searches the content that it last stored or got from an update. So a remote `box-update!` of such a cell always returns its result.

## Found on the way

- Equal requests of remote updates had one hash, so equal vectors that they stored in another cell became one. Giving every request an identity made an update take
  31 to 51 µs instead of 19 to 49, so only a request that captures data has one.
- A stored continuation cannot be remembered without a bound, because its copy may live on any node. Its segments now have consecutive ids, so the process
  recognizes a forgotten copy in constant space, and raises.
- `refused_stores_delay_small_store`: a deadline that starts when a store is queued would refuse stores that fit alone. Small operations now get the request after each refusal:
  the case takes 5 s instead of 20 s or more.

## The test

`tests/integration/test_identity.py` compares `eq?` with labels after random stores, updates, tasks, captures, migrations and drains, with random path limits.
0.3.0 failed all four seeds within the first round. The new code passed each of 32 seeds at the first attempt.

### One name, copied twice

Seed 4 later failed in 1 to 3% of runs: in a task of a map, the label 3815 had two objects. After tasks began to run in ranges it passed 162 of 162 runs, with the bug still there.

One payload can carry an object twice. A capture sends an excerpt of a segment of which it reaches little, and a large list that travels whole brings that same segment as a dependency.
If the receiver can register either copy, the other resolves to it. If it holds another object of both, it registers neither, and copies from both into a new excerpt.
That copy recognized visited objects by address, so an object without a representative was copied twice, and the directory silently kept the first name.
The collector and the choice of executors only decided which objects the receiver still held.

Reading the code found it. A temporary check at the sender tied it to the failure: in 12 runs of seed 4, exactly one entry ever travelled twice in a capture, 3815, 36 times in all.
`capture_reaches_row_by_two_paths` failed in every run before the fix.

| Option | Result |
| --- | --- |
| The sender excerpts no segment that a whole one depends on | Not coded. It would have to search all that the whole segments reach, and a receiver can also have two instances of a segment, from a bundle and a concurrent transfer. |
| **The copy recognizes visited objects by name** | Chosen. No excerpt can then have a name twice, however its sources arrived. |

Eight alternating runs at a load average of 70 on 32 cores: 50 reads of a list of 20,000 stores took 519 to 852 ms before and 573 to 805 ms after.
A task that captures 1 million rows, on a node that holds one, took 914 to 1,108 ms before and 948 to 1,254 ms after.

**Wrong guesses**, each excluded by reading:

- The collector frees a representative too early, or a cached blob outlives one. A registered segment points only to registered ones and keeps them alive, and so does a capture that was resolved in place.
- A concurrent transfer gives a second instance of a capture. It can, but a lookup by hash returns the oldest live one.
- An ignored failure of `try_register_segment`. Those callers have either a segment made on this node, whose names are new, or one that a process reaches, which is registered.

## Costs

Time per operation with one server, in three alternating runs at a load average of 39 on 32 cores, so only large differences count:

| Operation | 0.3.0 | Now |
| --- | --- | --- |
| Remote update of a counter | 32 to 76 µs | 29 to 57 µs |
| Remote store and read of a small list | 87 to 177 µs | 97 to 116 µs |
| Remote update that conses, 3,500 times | 226 to 282 µs | 279 to 300 µs |
| Task that captures a receipt | 41 to 51 µs | 41 to 55 µs |
| Remote read of 20,000 stores after one more | 9.3 to 10.3 ms | 14.2 to 15.3 ms |
| Remote store of 100,000 new lists | 70 to 84 ms | 44 to 51 ms |
| Local store of those, then a send of the content | 23 to 25 ms | 34 to 37 ms |

The last two rows presumably differ because such a value is no longer moved. Storing 400 distinct receipts of 12 MB takes about five times as long as aliasing them did.

## Not done

- A node that loads a dataset while it holds a row copies the rest, again after each collection that frees that copy (0.8 s for 1 million rows). Registering the objects that reach no known one in place would remove it.
- Reading a list of over 2,000 stores after each `cons` is still quadratic. An excerpt could refer to earlier ones.
- Resolving a segment that arrives holds the node's lock for time linear in its size.
- `large_capture_exceeds_client_share`: the second 300 MB is the read-only instance that the capture points to, beside the sender's copy-on-write one. It is not an encoding.
