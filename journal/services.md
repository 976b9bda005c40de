# Services

## The problem

Live positions were processes, and died with their machine. The goal: 600,000 sends a second over 2 million keys, each durable within 250 ms, applied once and in order.

**Roofline.** The catalog commits about 1,500 files a second, so a commit must carry hundreds of requests. Sixteen shards that commit every 60 ms use 270 files a second, at any rate of sends.
A changed state of 40 bytes makes 24 MB/s, on each of three disks. A send waits 10 ms in its node, up to 60 ms for a round, and then for two transactions and a synced write.

## The design

[Protocols](../docs/internals/protocols.md#services) describes it.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| The unit of a commit | A shard | One file per owner saves commits only while owners are few. It ties the shards' logs together, so a takeover reads, and a merge keeps alive, the states of other shards. |
| Which files a shard has | Those listed under its prefix, named by their ranges of commits | A list in the shard's record is wrong after a forced recovery, which adopts files but not records. |
| States in memory | Encoded, in one buffer per shard, and decoded 128 at a time into a read-only segment | A frozen segment per update, or 2 million values, would be work for the node collector. Encoded states are also what a commit writes. |
| A move | A takeover like any other. The former owner's next commit fails, and senders resend. | A handover is a second protocol, and saves only the load. |
| Who starts a takeover | The first request after gossip reports the owner down | Leases and watches cost something in a cluster that uses no service. A wrong takeover is safe. |
| The start of a stream | The sender's last known commit, compared with the last commit of any forgotten stream | A catalog revision starts again after a forced recovery or a restore. |
| A migration after an `unknown` send | Waits for an empty chunk to commit, which rules the old one out | Carrying fences with the process needs a second order between streams. |
| Purity | An allow list of built-in procedures, tested where speculation already is | A deny list would admit each new effect. |
| An error in a handler | Ends the round's process, and another continues | A `guard` per request costs every request that succeeds. |

## Checking it

`services.pml` has two servers that take over or crash at any time, commits with unknown outcomes, and a network that loses and reorders. With two requests, two batches in flight and four revisions,
the search is complete: 19.5 million states, no violation. With three requests it did not finish on a shared machine. Without any one of its rules 1-8 and 10, it finds a violation.
Rule 9 came from a review: a batch that is refused for a gap recreates a forgotten stream, which must start at the sender's first unconfirmed number and not at zero. A unit test covers it; the model's search without it did not finish.

`simulator --services` passed 3,000 seeds with 6 million requests, and `tests/faults/run.py --workloads services` 250 s with every kind of outage that it drew, a power loss everywhere included.

## Wrong guesses

- **"The other shards never notice a silent machine."** From four machines on, a write needs all three of its stores, so a silent one stalls most shards until it is detected. Hedging with random stores still left 4 in 10 of them waiting 3.5 s on four machines,
  and the simulated test, with eight, missed that. Each hedge now omits another store of the stalled write.
- **"The fence's test fails without the fence."** A former owner's file had the name of its successor's, and that conflict refused it too. The test now waits for a merge to delete that file.
- **"A process's attachment is private."** The timer of compilations cast it to a task's attempt, and wrote into a handler's memory.
- **"A sum runs as fast as its procedure."** The loop over the keys became a nest, which took 3.5 times as long as batches of the procedure's own loop. `%pass-term` prevents the nest: 322 ms fell to 121, against 87 for `dataset-sum`.

## Memory after a drop and during a sum

| Problem | Options | Choice and gain |
| --- | --- | --- |
| A dropped service kept its memory until each shard's next verification, up to 10 s later. | The dropper tells the owners, which needs a frame and misses a dropper that fails. Verify each second, which an unused service would pay for. One watch per owner. | The watch. On two nodes of 512 MiB, a second service of 160 MB was refused right after the drop of the first, and now fills. |
| A task of a sum copied a whole shard if that had under 32 keys. | Read the parts in turn, which a pure task may not. Report sizes in each reply. Divide on the owner. | On the owner, also from 1 MiB. With 256 MiB, 140 states of 500 KB raised a limit error in 5 of 5 sums, and now in 0 of 51. |

Several tasks still hold two copies of a state each, so `service_sum_exceeds_memory_share` is an expected failure.

## Current rules and thresholds

The files of a shard are merged by size, beside the rounds (`shard_log.h`). A merge forgets streams that have been idle for 10 minutes, and a sender whose chunks may have been applied before that gets `unknown`. A sum sends an empty chunk to each shard, and then reads the states that the owner had between two later rounds.
