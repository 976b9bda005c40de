# Supervising the catalog's members

## Problem

etcd 3.4.23 votes with an old or empty directory, and an acknowledged name was bound again. It served an altered byte.
`--force-new-cluster` keeps its cluster id, and the old majority then bound a second value. Users must not have to manage any of this.

## Decisions

| Question | Rejected | Chosen |
| --- | --- | --- |
| Recognizing an old disk | A start count alone: an old copy that restarts a few times overtakes the record. | Start count, random run id and progress, for the last 16 runs |
| When a crashed member is wiped | As soon as peers report a quorum: the report can be a second old, so two of three could both wipe. | After its removal has committed |
| A member's identity | Assigned by the leader: a disk from before the join could take it again. | A random key that the store offers from memory |
| Several `--dir`s with one machine label | One voter: killing the first of three `alate node`s would stop all puts. | Three voters, which spread out when machines arrive |
| Draining the only voter of two machines | Keeping its vote: a rolling upgrade would fail puts. | It changes roles with the learner |
| Forced recovery | `--force-new-cluster` | Replay the log, then `etcdctl snapshot restore`. It also works from a learner, and adds a 17 MB executable. |
| Stopping etcd | SIGTERM, which waits for peers and clients | Move leadership, SIGKILL, sync and hash the files: 0.14-0.31 s per machine |
| Two clusters with one secret | Checking only the tunnels: the nodes would merge over two catalogs. | The cluster id is in every router's hello |

The rejected options were ruled out by reasoning, not built.

## What went wrong

- **A promotion was forgotten.** Three machines were killed 0.1 s after the third was promoted, and two restarted. They had no
  quorum until the first returned. The test passed, and only its 12 s duration showed it. etcd writes its commit index with the
  next entry, so the leader now appends an empty entry after each change. The test asserts that quorum and takes 4 s.
- An empty store that joined a cluster without a quorum waited for the whole start timeout. It now uses its peers' member list.
- A learner that joins a recovered cluster takes 7 s instead of 0.2 s. That is etcd's request timeout; presumably the snapshot
  covers its own announcement, which it then repeats. Any join by snapshot may do so. It was left.
- `cluster.json` and a generated secret were not synced, so a start after a power loss could have failed. Found by reading.

## Cost

On a loaded host, `cluster start` took 1.05, 0.31, 0.38, 0.08 and 0.51 s for machines one to five; the first waits for an election.
With five idle voters, observing etcd every second instead of every 250 ms (and statuses every 500 ms) took the leader's etcd
from 6.2% to 3.9% of a core and its router from 2.8% to 1.8%; a follower's from 3.9% to 2.7% and from 1.7% to 1.1%.

## Current rules and thresholds

A recovered store dials its former cluster's addresses until a store with a cluster id answers at each.
