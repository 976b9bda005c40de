# What a captured book and its results cost

`bench/sending/job_transfers.scm` measures a job with no computation, on 4 nodes. The builds of one row ran at the same time; the host was loaded.

## A book of 70 KB

The roofline of an executor is about 0.1 ms: SHA-256 of 50 KB takes 35 µs, and decoding and two copies about as long again. It took 0.75 ms, and the client 1.27 ms.

| Cause | Share of the executors' samples, router included | Change | Afterwards |
| --- | --- | --- | --- |
| The node collector looked up the owner of every slot of a segment: its own pointers, and the same record type 1,300 times | 20% | `visit_external_pointers` skips both. Reach, dependencies and literals use it too. | 9%, the scan itself |
| Each segment got fresh pages, which the sweep returned | 12% | Freed runs of up to 2 MB wait for one cycle, 16 MB at most. A reused run drops its unused tail, so that a small segment cannot keep pages that nobody pays for. | 10% on executors, whose books stay pinned for the whole benchmark; from 10% to 1% on the client |
| The manifest was copied to be hashed | 2.4% | Hash its parts | 0 |
| The decoder kept its cursor in memory | 6.9% | A local cursor for the slots of an object | 6.2% of a smaller total |
| Rehashing the table of source identities | 5% of the client | Reserve it | 0 |

Together, in two runs: 724-740 to 604-619 µs per executor, and 1,195-1,246 to 981-1,017 µs on the client. The allocator alone had given 749-766 to 724-740.

What stands in the way of the roofline: a part with an identity is a second copy of its anonymous content on both sides (10-15%), the sender keeps a hash for each captured object so that equal captures stay distinct (14% of the client),
and the router's polling is a fifth of the samples. Reaching fewer executors gains more than any of these.

## Results

Client ns per number for 1,000 results of 500 floats, in a warm client, including the task protocol and the check of each result:

| | Before | With the allocator, this entry and ranges |
| --- | --- | --- |
| f64vectors | 14-16 | 11-12 |
| Hash tables | 38-39 | 30-31 |

A loop for list cells in the encoder took an executor from 6.8-7.5 to 6.3-6.7 ms per job. The client's 24-28 ns per list element did not change: decoding is 16% of it and `memmove` 29%.

## An element's own process

A `parallel-sum` of 20,000 trivial elements, with ranges, costs 3.2 µs per element on the executor and 1.2 µs on the client, on a host where spawn, reply and exit take 0.48 µs instead of 0.25. The profile is flat: `spawn_process` 2.8%,
`intern_task_owner` 2.5%, `start_attempt` 2.3%, the allocator 6%, and decoding the procedure's payload 4%. Only sharing one Owner and one extension between the elements of a range would reach 1 µs.
