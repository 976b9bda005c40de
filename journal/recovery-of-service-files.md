# The files of services in a forced recovery

Datasets are written once and leave tombstones. The files of a shard are replaced all the time, and leave nothing. Both halves of a recovery had assumed the former.

## Deletion

A store deleted a replica when its watch reported the release. On a learner that watch is the voter's, so its own log and markers could still list the file.

| Option | Verdict |
| --- | --- |
| Wait for the store's own etcd | Rejected. A voter whose disk is full has no running etcd, and deletions are what frees that disk. |
| Wait for the markers alone | Rejected. A failed write of markers must not block deletions either, so with two machines nothing would be certain. |
| **Wait for a write of the markers, and for a read with `needs_second_disk`** | Chosen. The release is then as durable as a confirmed put, and a recovery on a lagging third voter finds it in the markers. |

Deletions go in batches, at most four a second, and each costs a segment of markers and one read. While the second of two machines is down, nothing is deleted, as nothing is written.

## Adoption

Each marker that the catalog lacked was committed by itself. That mixed two histories of a shard, and revived the files of dropped services.

| Option | Verdict |
| --- | --- |
| Tombstones for service files | Rejected. One for each merged file, for ever. |
| A cluster id and fork point in each file | Rejected. Files of earlier releases lack them, and a restored file would name a cluster that this catalog never had. |
| **Decide for each shard, before the listing replaces the markers** | Chosen. Every store has the markers of all files, so it has a whole log to offer. |

The offered log replaces the catalog's in one transaction, which is conditional on the records of the shard and the service. A shard record that was written after the end of the markers' cluster means that a
later cluster has used the shard, and the offer is refused. A takeover counts even without a commit, since its owner has answered from that state. Otherwise the longer log wins. After two recoveries, followers
of both former clusters can offer logs, so `shard/ID/INDEX/adoption` records whose log is there, and the later cluster's wins. A log of over 127 changes takes several transactions, of which each leaves a complete log.

## Starts and upgrades

A start or an upgrade commits the service's record and its handler together. The handler's record now has the name as its metadata, and its key has both ids, so a marker has the whole record. The upper half of the handler's id counts
the changes of the name, which orders it against the catalog's. The first version used the revision of the commit, and [that was wrong](bug-second-recovery-replaces-service.md), because a recovery repeats revisions. It is adopted if it is later, and no later cluster has changed the record or taken over a shard. If it is of another id, the service that it replaces was dropped, and its files are removed.

A drop alone leaves no marker, so a recovery can still miss it. The service then exists with its last states, or raises that its files are gone, and can be dropped again. No confirmed state is lost by that.

## Stores that share a label

Services wait until each store has offered its markers. That was counted by label, so the first of two stores on a machine released both. It is now counted by store. Only a store without
markers of a former cluster replaces the others of its label, and a store that was lost before the recovery needs just any successor. So does one whose server's name the successor has.
