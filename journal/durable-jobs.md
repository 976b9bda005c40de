# Durable jobs

## Problem

Two keepers held each job in memory, and five arbiters voted on its effects. A restart lost every job. In a partition both keepers ran the
job and each disclosed its own result. A client that died during a submission left a name that neither existed nor could be used.

## Design

A job is one catalog record, and every change is a compare-and-set of it. Failure detection only decides *when* to try a takeover.

| Question | Options | Choice and reason |
| --- | --- | --- |
| Keys | One key for the job's life, an index by runner, and a file each for thunk, result and outcome: 8 writes per job. Or a key per phase, with small values inline: 3 writes. | A key per phase. etcd does 9,000-19,000 writes/s in batches, so 8 writes cannot reach 5,000 jobs/s. The running prefix doubles as the recovery index. |
| Reading without a quorum | A stale read from an etcd member, or commit markers | Markers: the ended record is the metadata of an empty file. A stale member may have an old disk. |
| Who names the runner | The client or a coordinator assigns it, or the runner writes itself | The runner. With assignment, a live node can own a job that it never heard of, which needs a second recovery path. |
| Finding orphans | Mirror the running prefix by a watch, or scan it | Three servers scan after a membership change and every 5 s. A watch would carry two events per job. The periodic scan is needed because a dead node's transaction can commit at any later time. |
| A silent runner with a claim | Wait minutes and raise node-down meanwhile, or end the job as lost | Lost, after gossip and a direct probe. An error followed by a result looks like two outcomes. The cost is that a pause of over about 5 s fails such a job. |
| Full disks | Fail the job, or keep the result | It waits in the runner's memory while the user's quota allows. |
| Who stores the thunk | The client, or the runner | The runner: the thunk crosses the client's link once, and its references travel with it. |

## Faults found

- **Markers lag.** They were fed only by the watch, so an outcome seen just before the quorum was lost was unreadable. Commits are now announced to the store leaders.
- **Output blocked drains.** I used a task's exclusive flag to detect a `dataset-put!`, but console output sets it too, so a drain waited for any job that had printed. `Exclusivity` now carries the reason.
- **Cells in results.** I assumed that holding the references on two servers was enough. A proxy decoded from a file has no grant and knows of no move, so it
  died at `job-drop!` and after a drain of its home. The reader now fetches the references from a holder.
- **A read racing a drop** raised node-down once the replicas were collected (seeds 163 and 17888). It now looks the job up again.
- **`not-applied` after an effect.** `job-result` passed on the outcome of the operation that had failed inside the job. It is now always `unknown`.
- **Power loss everywhere** broke membership in 6% of the seeds: a surviving client listed the dead incarnations as live for ever.
- Two tests of the runner probe passed without it, because gossip healed before the next scan. It matters when the quorum returns a second before the runner does.

After the fix for the race with a drop, 16,000 seeds (0-3,999, 17,000-20,999, and 4,000 each from 8,300,000 and 8,400,000) ran 114,000 submissions with no violation.
So did 3,000 more on the final protocol (1,500 each from 8,500,000 and 8,600,000).

## Speed

`bench/storage/jobs.scm`, with 3 voters and 6 nodes on one shared 32-core machine, three runs per row. Each job also runs and commits its outcome.

| Catalog operations per job | Load average | Serial submission p50, ms | Concurrent submissions/s | etcd CPU per member for 61,800 jobs |
| --- | --- | --- | --- | --- |
| 10 | 89-106 | 10.2-12.2 | 2,200-2,600 | |
| 10 | 62-69 | 5.6-9.0 | 2,800-3,100 | 29-33 s |
| 10 | 38-46 | 4.1-5.3 | 5,000-6,500 | 33-35 s |
| 7: an update compares one key, and an inline thunk needs no removal | 39-44 | 5.3-10.7 | 2,700-5,300 | 28-33 s |

etcd takes about 0.5 ms of CPU per job and member, three times what a machine's nodes take. The machine's load decides the rate, and the gain from fewer
operations is within the noise. An idle machine and real machines were not measured. `(jobs)` takes 2.6-3.1 s for 61,800 jobs, because a listing carries the records.
