# The known bugs of etcd 3.4.23

Debian 12 has etcd 3.4.23, and no newer build of that series was available. A model reviewer read its upstream changelog and listed three
bugs on paths that the gateway used. Each would be a wrong answer.

| etcd issue | Symptom | Reproduced here |
| --- | --- | --- |
| 20418, 21385 | A linearizable read is stale after a pause or a change of leader. A lookup would then deny a confirmed dataset. | No. Upstream needed a deterministic simulator. |
| 17529 | A slow watch skips changes after a compaction, with no notice. A store's index would then lack files. | Yes: keys 132 to 150 of 151 vanished, in 3 of 3 runs. |
| 20659 | Defragmentation during a snapshot corrupts the database. The manual prescribed it on running voters. | No |

## Stale reads

| Option | Verdict |
| --- | --- |
| Order only the reads whose staleness matters, such as "no such name" | Rejected. That needs a complete list of them, and a stale positive answer is a dropped dataset. |
| Add a write to each read's own transaction | One round trip less, but pages are read four at a time, so listings would be limited to four per sync. Not built. |
| **One barrier for all waiting reads** | Chosen. A deletion of an unused key goes through the log, and changes no revision. The reads then run at its revision, on one member. |

Three machines as processes on a loaded host, alternating, three runs each:

| | 0.3.0 | With the barrier |
| --- | --- | --- |
| A lookup of a missing name, one at a time | 2.0-2.5 ms | 2.8-3.7 ms |
| The same from 500 processes, per lookup | 19-34 µs | 21-24 µs |
| A listing | 3.1 ms | 3.1 ms |
| A put | 2.5-2.7 ms | 2.4-2.8 ms |

A disk with a slower sync adds its sync time to each first lookup. Nodes cache the records of the datasets that they use.

The supervisor's health check and its verification of records still use etcd's own reads. They answer no client.

## Skipped changes

etcd drops the notice of a compaction if the stream's queue of 128 responses is full at that moment, and then continues from the current revision.

| Option | Verdict |
| --- | --- |
| Compact only what every watch has passed | Rejected. One paused machine would stop compaction for the cluster. |
| Reopen a stream that has lagged for half of the retention | Rejected. It rests on clocks, which a suspended machine stops. |
| **Before publishing, read one key at the last published revision** | Chosen. If that member still has the revision, no compaction had overtaken the watch when it sent the changes. It costs one local request per stream every 50 ms while there are changes, and one more before a deletion is reported. |

Wrong guess: the first test let the queue fill and then read steadily, and passed without the fix in 5 of 5 runs. The queue must accept the
delayed response and then stay full for etcd's 100 ms tick. That took values of 400 KB, which one read of the socket does not finish, and pauses of 150 ms.

## Defragmentation

`alate cluster defragment` needs a clean stop, so that the digest of the files proves them intact before a new digest covers them. It works on a copy,
and clears the digest around the rename, so a crash at any step looks like an ordinary crash. It also works on a learner, which refuses the online request.
Defragmenting at every start was rejected: it would add minutes to the restart of a large catalog.

## Version and quota

A server runs `alate-etcd --version` before it touches the store, because 3.5 converts the files on its first start. The version in a status
response would come too late.

The quota was 10 GiB, and etcd supports 8. The catalog is now full at 6 GiB, with the same reserve of 2 GiB for deletions. Above its quota etcd also
refuses transactions that only read, so a database that 0.3.0 grew past 8 GiB gets a quota above its size. That path has no test.
