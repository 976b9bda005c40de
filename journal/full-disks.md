# Full disks, and checks that had become weaker

Full disks had only been simulated. A 320 MiB tmpfs in a user namespace needs no privilege, and unlike `RLIMIT_FSIZE` it gives `ENOSPC` to
etcd, the logs and the replicas alike. An 8 GB ext4 file system on a real machine was also filled once. No value was lost, and writes resumed
when space returned. Three faults appeared:

| Fault | Cause | Change |
| --- | --- | --- |
| One user's job results filled the disk, and another user's job could not end. | The quota took the capacity as current usage plus free space that was up to 7 s old, so the capacity grew with the usage. | A store publishes both from one measurement. Accounting runs 50 ms after a change. |
| "The catalog has no quorum or is overloaded" | etcd exits when its database cannot grow. | Supervisors exchange that their disk is full, and the error names them. |
| "User root has filled 5/8 of the usable disk space", with 1.6 MB stored | Another program had filled the rest. | The quota is silent when no store has space. |

The first version of the prompt accounting ran before the store table had states, saw no capacity, and refused jobs in 1% of the seeds.

## Found by the simulator meanwhile

| Report | Cause | Change |
| --- | --- | --- |
| "An operation failed although its caller had a quorum" (seed 21844 at 99070b7; 17888 passes there) | The server of a submission regained the catalog after a partition, while it still took the other machines for unreachable. The client did not retry a late failure. | It retries if the catalog answers it within 0.5 s. A put leaves such a server too. |
| "A dropped dataset is readable" | A paused coordinator resumed after the caller had completed the put elsewhere and dropped the name. It took the tombstone for a repeated put. | The caller confirms the attempt first, and every drop changes the tombstone's revision. A put id in the tombstone would cover only the latest put. |
| "A member is not listed" | A process joined a group on a server that had announced its leave. | That server announces itself, as a client does. |

The check for leaked blobs used to be skipped if a crashed node's migration snapshot remained. Now the crash is reported, the snapshot must
be gone after 11 minutes, and the check always runs. It showed that a client is never told of another client's exit, so it keeps such a
snapshot until it exits itself. A timeout was rejected: the source may have committed, and the process would be lost. It was later adopted for sources that
are clients, counting only time in which the destination reaches a server. A live source relays its decision through any server, so it has then been cut off for
twice the time after which its work is killed.
