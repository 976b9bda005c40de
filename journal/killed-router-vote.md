# A killed router's vote

## Problem

etcd dies with its router. The member counts as crashed, so it is removed and added as a learner, and a fault of another machine before its promotion leaves no quorum.
`tests/faults/run.py` starts the next fault 0 to 6 s after the last, and the replacement takes 3 to 9 s on a loaded host. `catalog/split_after_router_kill_leaves_no_quorum` shows it.
**It is not fixed.** No run below violated a check of answers, order, effects or stored data.

## Options

A clean stop is not a graceful exit of etcd. The supervisor sees that etcd has not failed, kills it, syncs its files and saves their digest. A killed router can do none of that.

| Option | Why it was rejected |
| --- | --- |
| SIGTERM as etcd's parent-death signal | Measured on etcd 3.4.23 with its peers gone, as they are without the tunnels: a leader exits after 7.12, 7.19 and 7.14 s, and a follower after 0.17, 0.07 and 0.14 s. For a leader that is longer than a replacement. It ends by the signal, and leaves no log line and no marker file. The next router is not its parent, so it cannot distinguish that from a crash. Nothing saves a digest. |
| SIGSTOP as that signal, and the next router performs the clean stop | If no router follows, etcd remains with its files open. Not built. |
| Trust the replica if a node has outlived the router | An etcd that failed while its router was paused would be trusted. Not built. |
| A process between the router and etcd performs the clean stop | It could be right by construction. But the digest reads every file twice, and `load_state` runs before the router serves, so the wait needs a new asynchronous state in `LocalMember`. That process would also write after all others of its machine have been killed. Not built: it is no small change, and the one to try next. |

None closes the interval completely: a restarted member votes only after it has passed the restart barrier. And a disk error or a power loss must still replace the member.

## Is it a regression?

No evidence shows one. `src/etcd`, `src/cluster/catalog` and the router's process code are the same in both builds. These are all the runs of this investigation, on 32 shared cores.
Seeds 7 and 8 had `--duration 40`, and 77123 had `--duration 100 --nodes-per-machine 2`. The runs of a row were simultaneous.

| Build | Load average | Violations: seed 7 | Seed 8 | Seed 77123 |
| --- | --- | --- | --- | --- |
| 22b6b8a9 | 75-170 | 118 | 83 | 33 |
| 259b122a | 50-110 | 4 | 28 | 28 |
| Both, side by side | about 70 | 0 and 0 | | |

The first two rows had different loads, so they do not show an improvement. In both, seed 8 failed at `kill-router` and `fail-disk`, and 77123 at `kill-router` and `split-servers`.
Side by side, the seconds from a router's start to the promotion were:

| | `kill-router` | `pause-router` | `kill-machine` | `power-loss` |
| --- | --- | --- | --- | --- |
| 22b6b8a9 | 3.8 | 4.4 | 8.6 | 5.9 |
| 259b122a | 3.7 | 5.6 | 6.1 | 6.4 |

Of the 4 violations of seed 7, three had the opposite order: a member was still a learner after `fail-disk` and `hang-disk` when another machine's router was killed.
The fourth is open: a `dataset-drop!` that began 40 ms before `kill-machine` raised `unknown` after 4.05 s, although two machines had a quorum.

## An outage without a fault

An earlier run of seed 7 had no quorum 21 s after its last fault. No catalog operation completed for 4.4 s, all three etcds logged abandoned requests, no member changed, and sends still took 10 ms.
The first guess was the host's disk. But the catalog is on `FuseDisk`, in the memory of the test's one Python process, which serves all three disks and never frees an inode or a listing.

The last five runs had a wrapper that timed that process, and the last two also its garbage collector. It grows to 6 GB, and each full collection stops all three disks. The pauses grow during a run,
and the longest, 1.76 and 1.67 s, came 12 to 14 s after the last fault, in the final rounds like the outage. So the likely cause is a fault that the test injects without recording it. That is not proven: no pause of 4 s was observed.
The test is unchanged. `gc.disable()` while its disks are mounted would remove these pauses, and needs an independent review.
