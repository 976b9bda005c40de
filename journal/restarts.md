# Restarts, refused connections and the second disk

## Problem

At 0.3.0 four bugs had one cause: a machine decided from local evidence that it could act without another.

| Evidence | What went wrong |
| --- | --- |
| "My files look current" (birth times, `last_run.json`, peers' run records) | All of `DIR` was rolled back while the only witness was down, and a name took a second value. |
| "Their ports refuse connections, so they are down" | A firewall refused them. The others restarted and dropped a dataset, which a client kept reading. |
| "The learner refuses connections, so it has stopped" | Puts were confirmed on one disk. Drops and jobs never waited. All seven operations of `two_machines_confirm_on_both_disks` are lost on 0.3.0. |
| "The drained learner still looks reachable" | A large put waited for a machine that was powered off, and raised. |

`bug-rolled-back-disk-votes.md` proves that no fix exists. The proof assumes that a majority resumes by itself. A model reviewer proposed to give that up: after a
power loss, all members return or the operator runs one command. Its Spin model of one Raft entry found two values without the log condition, without the term
condition, or with one of five voters unheard. It found none with the whole rule, for three voters, and for five as far as it searched.

## The rule over an unmodified etcd

The supervisor has three levers: whether etcd runs, which tunnels open, and the log of a stopped etcd.

| Question | Rejected | Chosen |
| --- | --- | --- |
| A peer's log position | etcd's Status call answers only after a quorum, and gives the commit index. Reading the log of a running etcd misses an entry that a leader has sent and not yet written, which it later commits with the restarted member's stale acknowledgement. | A peer without a quorum stops its etcd, reads the log, and starts again. It does so at once if the running voters are no majority, and otherwise after 5 s, so an ordinary election is not disturbed. |
| The term | Leaving it, because stopped peers forget their votes. With five voters, two leaders of one term can then write one index. | Append a hard state with that term and a vote for no member. |
| Beside a quorum | A linearizable read as the barrier: Spin finds two leaders with five voters (29 steps), since an old candidate's log is still acceptable. | A serving peer commits an empty entry. Its position is the barrier, so both ways share one gate. |
| Who the members are | The union of all lists: one stale list would make everyone wait for a decommissioned machine. | The newest list, by term and log index. A learner is promoted only once a majority has saved a list with it, so the newest list cannot miss a voter. |
| A learner with the newest log | Ignoring learners: with two machines the learner is the only witness of a rollback. Waiting for the operator: a leader sends before it syncs, so an ordinary power loss under load would need a command. | The learner sends its last entries (up to 6 MiB) and the voter appends them. |
| A waived member that returns | Marking it damaged: it could then never be part of a later majority. | It counts as crashed, so it is replaced beside a quorum. Its log may have commits that the others have overwritten. |
| How long a waiver lasts | A file or a catalog key could affect a later restart. | As long as the command's connection. |
| A damaged disk, or an empty one at the member's address | Waiting for the operator, although no copy can come from there | It answers with no log, and with the position of its member list. |

Birth times and `last_run.json` are deleted. Two things that the proposal would delete or could have replaced are kept:

- **The 0.5 s delay.** A disk from the time when its machine was alone lists no other member, so it has "heard from everyone" at once. Only a peer that dials it
  can stop it (`DiskFromBeforeGrowthDoesNotServeAlone`). If none does in time, it votes. That limit remains.
- **The run records**, which are how such a peer recognizes it, and which make a member with a long rollback a replaced one instead of a panicking etcd.

## Refused connections

A refusal counts as an exit only on a member that saw the sentinel close in order. The exited machine cannot vote again without that member or a quorum. The cost:
a minority that restarts alone has seen no close, so `dataset-ref` on a client raises there. Maps still work.

## The second disk

| Option | Result |
| --- | --- |
| Two voters | Right by Raft itself, but the crash of either stops reads, groups and `decommission`. Not built. |
| Extend the synced commit markers to drops and job records | Markers cover only files, and each kind of record would need its own adoption after a recovery. Not built. |
| Use the learner's revision from its status | Up to 1 s for each write. Not built. |
| **The gateway polls the learner's etcd** for flagged transactions | Chosen. It replaces the synced markers. etcd 3.4.21 and later sync an entry before they apply it. |

It also contacts the learner before the commit. Otherwise, for the 2 s until a partition is noticed, writes would be visible but unconfirmed. A window of one commit remains, and
the writer then gets `unknown`. Gating reads too would close it, but would make confirmed records unreadable whenever the learner dies before the voter has heard its revision.

A stalled etcd on the learner now fails puts, which markers used to confirm. The record of a rerun without effects needs one disk, since losing it costs one more run.
At first it needed both, and `large_machine_loss_detected_late` showed 1 of 40 jobs running after the learner's crash.

A fault run on two machines found `job-result` waiting without limit for an outcome that could not be recorded. Reporting that from the runner took 6 s (detection, takeover,
rerun), and `job-cancel!` still gave no answer in 15 s. The caller now checks its own status, as it does for the quorum.

Medians in ms, 0.3.0 and this change alternately, three runs each, at a load average of about 45 on 32 cores. The new build also orders catalog reads through the log.

| | 0.3.0 | Now |
| --- | --- | --- |
| Two machines: small put | 2.7, 3.1, 2.9 | 3.5, 2.9, 3.0 |
| Two machines: drop | 1.4, 1.4, 1.3 | 2.8, 2.5, 2.3 |
| Two machines: empty job | 2.6, 2.8, 2.2 | 5.3, 4.5, 4.9 |
| Three machines: small put | 2.9, 3.4, 3.0 | 3.4, 3.1, 3.1 |
| Three machines: start of one after a clean stop | 110, 140, 170 | 170, 220, 150 |
| Two machines: start of both in turn | 1,890, 1,980, 1,980 | 2,260, 2,610, 3,170 |

## Tests

`restart_barrier_test.cpp` runs `LocalMember` and `VoterPlanner` over a model of etcd with changes of members, for two to five stores. `restarts-catch-up.pml` models the
catch-up beside a quorum. Spin searched it exhaustively: 162,772 states for three voters and three terms, and 4.2 million for five voters and two terms, with no error.

The first version of the seeded test passed 3,000 seeds and was nearly worthless: without any barrier it failed in 1 of 4 configurations, at seed 192. Run records caught most
rollbacks, and many runs were stuck from a rollback of the only voter at the start. It now also rolls back etcd's files alone, stalls Raft while statuses pass, and lets the cluster grow first.

| Removed from the code | First failing seed of 100, for 2, 3, 4 and 5 stores |
| --- | --- |
| The whole barrier | 0, 1, 6, 22 |
| The gate on tunnels | none, 18, 2, 1 |
| The term | none, 53, none, none |
| Waiting for learners | 0, 72, none, none |
| The learner's entries (never resumes) | 51, none, none, none |
| The commit before an answer | none; only Spin and a unit test cover it |
| The saved list before a promotion | none; only reasoning and a unit test cover it |

It found one bug: with two voters and a learner that had the newest log, nobody could be elected, because at first only an only voter took a learner's entries.
Seed 852 of five stores showed two leaders in one term, which was the checker's mistake: an only voter had been rolled back past a term that no member had seen.

Clusters of two, three and five machines that 0.3.0 had filled and stopped, and of two and three that were killed, started with all 6,299 datasets and their job, and replaced no member.

The fault checker excused an outage that began during the recovery from another fault only while that other fault was recent. It now looks at the whole history, and also
knows that a machine that restarts without a quorum waits for the rest.

## A disk from before the cluster grew

A model tester showed the limit of the 0.5 s delay with a partition: the disk of `a` from when it was alone confirmed a second value, although its `--join` named `b` and `c`.

| Option | Result |
| --- | --- |
| A longer delay | A timeout would still select the answer. Not built. |
| Every restarted member also awaits every join address | An address cannot be matched with a member that is down (another port, a name for an IP address), so the operator would waive one machine under two names. A stopped spare in a shared `--join` would block every restart. Not built. |
| Save which addresses have answered, and skip those | The disk may be from between that answer and the machine's admission. Not built. |
| **Only a member whose newest list names no other store awaits them** | Chosen. With any other member in the list, that member is asked and has the newer list. |

An address is awaited under a store id that is its hash, so the status frame, the notice and `cluster resume` needed no change. A decommissioned address is awaited too: the disk may be
from before that machine joined again. The cost is one `cluster resume` per restart of a lone machine, until its `--join` is corrected. The delay still decides if `--join` names no current
member, as on a first machine that is started without it, and if all the stores of an old list were rolled back together.

### Without `--join`, no rule exists

This section assumes that both histories use one command. [A later decision](lone-machine-restart.md) gave that up, and fixed both cases.

`disk_from_before_growth_without_join` shows the second value. In both histories below, `a` is started with no `--join`, runs alone and stops, and its disk is then D.

1. Nothing else happens. `a` starts again with the same command, and a client puts the unused name `rate`. This is every restart of a cluster of one machine, which must confirm the put with no operator.
2. `a` starts again, `b` and `c` join, and the three confirm a put of `rate`. `a` is rolled back to D, and starts with the same command while `b` and `c` are down or cut off. The client's put must be refused.

At the last start, `a` has the same disk, options and clock in both, and gets the same messages: the client's. So it acts alike, and breaks one of the two promises. No protocol can make them differ.
D was written before anyone knew that `b` would exist, and all that is written later is either rolled back or on a machine that `a` does not hear. The restart rule itself holds: `a` has heard from every member that it can know of.

| Option | Why it does not close the case |
| --- | --- |
| Wait longer than 0.5 s | A partition lasts longer. The delay only makes the likely case, in which the others are running, safe. |
| Require `cluster resume` at each restart of a lone machine | Safe, but it fails history 1: a single server would stay down after every reboot, where 0.3.0 returns. |
| Require that only if it listens on an outside address | That is every single server with remote clients. And D may be from before the address was changed. |
| Refuse to restart without `--join` once the list has other members | D has no other members. It would teach the operator the option, but stop every first machine that follows the manual of 0.3.0. |
| A record outside `DIR` | A snapshot of the machine rolls it back too. |

Only the operator's `--join` tells the histories apart, so the manual says to add it, and the case stays an expected failure.

`reset_machines_start_before_recovered_one` was examined again too. [Its pair](bug-reset-machines-ignore-restored-cluster.md) holds: a fresh start and a restore in the wrong order run the same commands on the same files.

## Smaller findings of the same tester

- The node's 4 s timeout and `QuorumMonitor` can fire before the gateway's reason arrives. Both now append the notice from the last status.
- A new machine gets its member list from a leader, so `cluster resume` there counted 0 of 0 voters. While members wait, a store that is no member reports the newest list of its peers.
- Two drops of one record wrote equal tombstones, so a repeated drop took the other's for its own. Reporting `unknown` whenever the repetition finds no record would be right, but would fail
  every drop whose reply was lost with its catalog host. The tombstone has 8 random bytes instead.
- In a split of two machines a put tried one holder after another, for 10 to 16 s. It now stops at the first failure if the status shows the second machine as unreachable.
- `DiskFromBeforeGrowthDoesNotServeAlone` still found `a` a learner after a settled start in 13 of 22 runs under ThreadSanitizer, so the guess that an old disk had voted there was wrong.
  A trace showed the supervisor's thread blocked for 3.3 s where it starts etcd. Its peers' statuses then looked expired, and a store without a quorum counts as settled. After a
  stall of its own, a store now gives its peers 3 s before it reports that.

## Current rules and thresholds

Until it has caught up, a restarted member exchanges Raft messages only with members that have that log. A damaged disk, or an empty one at the member's address, reports no log.
`alate cluster resume` waives members, if the rest include a majority of the voters. A store learns the members from the newest
list that it hears, and a learner is promoted only once a majority has saved a list with it. If that list names no other store, every `--join` address must answer or be waived,
and `cluster status` lists it as a learner until then.

A corrupt record is read from another voter, and its member is replaced. The leader verifies all its records before it adds or removes a member.
After a crash, the supervisor writes etcd's log again, because Linux never retries the pages of a failed sync. It also syncs the directories that etcd omits.
