# The restart of a machine whose disk lists only itself

## Problem

[Restarts](restarts.md#without---join-no-rule-exists) proves that a lone server and a rolled-back first machine cannot be told apart if they restart with the same command. The second confirms another value for a
name. That stayed open to keep the first available. A wrong answer is worse than an outage, so the commands now differ.

## The rule

Such a machine needs evidence that it is alone. `--single-machine` is that evidence, and makes the machine refuse joins, so it stays true. An address on loopback is too, because no other host can join there.
`--join` addresses of other stores are awaited, as before. With none of these it awaits the pseudo-address `unlisted-machines`, so the barrier, the status and `cluster resume` needed no new state.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Exit or wait | Exiting makes systemd restart it in a loop, and a member that dials could not repair it. | It starts, serves tasks, and has no quorum. |
| A new machine that joins meanwhile | Taking that as the operator's word. A replaced machine restarts by itself, and knows nothing of the others. | Only a member, or `cluster resume`, ends the wait. |
| A `--join` of only its own address | It was awaited, and answered at once. | It counts as none. |
| The first start after `cluster recover` | Waiting would add a step to every recovery. Not waiting would let a copy of that disk fork the cluster. | That start draws the cluster id, so a copy makes another cluster. |
| A router that is replaced under running nodes | Waiting too, which was the first version. | [It does not wait](bug-router-crash-of-lone-machine-waits.md) if etcd has run since the nodes began. |

## Cost

A server with remote clients and no `--single-machine` has no quorum after a restart, until the operator acts. Its first start says so. Growing a single machine takes a restart and a resume.
The handshake has one more byte. The rule cannot help if the command is rolled back with the disk, from a time when `--single-machine` was true, or for several stores on one host's loopback.

`RollbackTest` had skipped disks that list one member. It now takes them, and its operator resumes only a machine that none has ever joined.

## Reset machines

Machines that were reset for a restore, and start before the recovered one, looked like a first start. A reset leaves `former_identity.json`, so they can know better. Such a store does not bootstrap a `--join` list,
and tells the first address of a list that it is in. Starting one machine without `--join` states that a new cluster is meant, so no option was added.

A decommissioned store has left its cluster for good, and is reset in order to be reused. The leader tells it so in its status, and the reset keeps that fact, so it bootstraps as a new disk does.
If it was down during its decommission, it waits, which is the safe side.

A model tester then showed a decommissioned host of a shared `--join` that was reset and started with the same options. It made a second cluster while the members dialed it. Three earlier cases require just that of a
machine with a new list. So a store records its list, and an unchanged one states no intent: it waits, and joins the cluster that dials it.
