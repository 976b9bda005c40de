# Online backup

## The problem

Above three machines no disk has all the data, so a backup needed a full stop, and its restore a forced recovery. Several losses came from copying a store that lagged or was full
([one](bug-backup-of-lagging-learner-loses-job.md), [another](bug-backup-of-full-disk-loses-puts.md)). A backup should be a client's read of committed state, which needs no knowledge of which disk is current.

## The design

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| One revision | List, commit a barrier, and apply the watched changes up to it | Reading at a fixed etcd revision fails after five minutes of history, and the `Catalog` interface and its simulation lack it. `etcdctl snapshot` gives a store, whose replicas and members belong to the old machines. |
| Which keys | A list of five prefixes | A list of exclusions would restore a future key about machines into another cluster. The cost is that a new durable prefix must be added. |
| Deferring deletions | A *hold* under `file/`, which store leaders already follow in order | A key elsewhere has its own watch, so a leader could see a drop before the hold. |
| A killed backup | The hold has an upload record, which the collector already ends when its writer is gone | A lease needs a clock and renewals. A wrong expiry only fails a read, and the next attempt takes a new revision. |
| Old files in the directory | Hashed at each backup | Trusting the size would report success for a backup that cannot be restored. |
| Old backups | Replaced, and only by the same cluster id | Keeping all of them grows without end under a feed. Without the id, a nightly backup of a cluster that had been reset by mistake would erase the only copy. |
| An interrupted restore | A counter that each transaction advances by compare-and-set | "Skip keys that exist" would bring back a dataset that was dropped, or a job that had ended, between two attempts. |
| The end of a restore | The counter stays, marked complete | If it were deleted, a first transaction with an unknown outcome could still commit and lock the cluster. |
| Use during a restore | Puts and jobs are refused through the quota, which every server follows | Conditions alone detect a collision, but leave a cluster that must be reset. They remain, because that watch lags. |

The order of first puts is a revision of the old catalog, which would sort after every put of the new one. A restore replaces those revisions by their ranks, which precede any cluster's own.

[A fence](restore-fence.md) has since replaced that use of the quota.

## Costs

The watch of all keys is one more etcd stream in the gateway that served the backup, and gateways never close a stream. The client holds the catalog in memory. A restore commits one batch at a time: at most 62 small records or 12 files.
