# Fault testing on real processes

The simulator runs the protocols under model processes. It does not run the scheduler, the codec, proxies, the router or TCP.
`tests/faults/run.py` does. It was written from the documented behavior, by a model that had written none of the runtime.

## Decisions

| Question | Chosen | Rejected (by reasoning, not built) |
| --- | --- | --- |
| Where is the history kept? | A flushed file on the machine of each process. It survives SIGKILL and partitions. | Sending events to the client: the events just before a fault, which matter most, would be lost by the system under test. |
| How is the network partitioned? | A network namespace per host, and blackhole rules in a gateway namespace. Real TCP retransmission and backoff take part. | TCP relays: they acknowledge what they drop, so the sender's TCP timeout never fires. |
| How are killed workers replaced? | They are not. Work comes in rounds of a few seconds, each with new processes and objects. | Supervisors, whose restarts the checkers would have to model. |
| How is linearizability checked? | Every written value is unique: positions for counters and logs, zones for registers. O(n log n). | A general search, which is exponential in the operations with an unknown outcome. |
| How are two runners seen? | Each process numbers its events. Two copies record different events under one number. | |

Limits: a swap is checked as a read and a write in one interval, plus the rule that no value is replaced twice. For a migrating
process or a task, any recent fault explains a node-down, because its nodes are unknown. A write with an unknown outcome can hide
a doubled addition on a counter, though not on a log. Delay and loss are injected only on real machines, because the development
kernel has no netem.

## Does it detect bugs?

`test_fault_checkers.py` gives each checker valid histories and 71 invalid variants. In addition, real nodes ran with one protocol
safeguard disabled:

| Disabled | Violations |
| --- | --- |
| Loss marks | 2 gaps, 1 silent loss (40 s) |
| Order behind a held signal | 83 reorderings, 4 blocked processes (40 s) |
| Bouncing after the snapshot | 106 gaps, 6 lost processes, 108 others (40 s) |
| Settling a route before it changes | none in 40 s; with bursts, 343 reorderings (100 s) |
| Final commit | none in 40 s; 1 double runner in 100 s of partitions and pauses with three times the processes |

The first workload slept between messages, so a sender rarely had two in flight. Half of the senders now send bursts of 40.

## What it found

No message or proxy operation was doubled, reordered or lost silently. The defects were in jobs, datasets and drains.

| Symptom | Cause | Fix |
| --- | --- | --- |
| After `job-result` returned, `job-log` lacked lines. | A leaving runner finished after its backup had taken over. The backup joined the two logs, and its own new backup reported `running` forever. | The final record has the whole log and reaches the displaced backup. A leaving node discloses no result. |
| A stored job or dataset "does not exist" during a partition. | The minority selected registrars that had never seen the name. | Without a majority, an unknown name raises node-down. |
| "Every holder is lost", with no fault. | The node became a holder while its own lookup was in flight. | Only an earlier successful lookup implies a loss. |
| A read after a completed put can get "does not exist" (seen in the code, reproduced in a unit test). | It joined a lookup that had been answered before the put. | Late callers get a second lookup. |
| A confirmed dataset became permanently unreadable: "bound to two different values". | A failed put had left a reservation at one registrar. | Only two stored values conflict. |
| On real machines, 2 of 1,200 shards were found lost and 4 jobs failed when a machine was killed 28 s after 4 nodes of another. | Repair was paced for the loss of a whole machine: 19 s per shard and node. | In two steps: see "Results". |
| In a rolling restart, 42 of 1,986 senders to self-migrating processes got node-down. | A process had migrated to a node after its drain. Peers treated the leaving node as down, and cached a lookup from before the process left again. | Late arrivals move first (5 of 1,960), and peers keep routing to a leaving, drained node (0 of 4,771). `LateArrivalAtALeavingNodeStaysReachable` fails without the second fix. A test in `test_drain.py` runs the whole case, but does not isolate the first. |

After a 3.4 s partition of one pair, a migrating sender stayed paused until 5.4 s after the heal. See migration-and-simulation.md.

## Results

The last 11 runs on one shared machine had 459 faults, 4.2 million operations and no violation.

On 8 machines of 4 cores, 150 nodes carried the fleet load and 4 clients of this test for about 215 s. Each run had 13 faults:
four partitions, delay, 2% loss, and pauses and kills of routers, nodes and machines. Clock offsets were subtracted by a script
that is not in the repository.

| Commit | History violations | Slowest report | Fleet jobs: wrong / failed / all | Shards lost of 1,200 |
| --- | --- | --- | --- | --- |
| d2abdb4 | 0 | 3.71 s | 0 / 4 / 4,820 | at least 2 |
| d628473 | 0 | 3.72 s | 0 / 36 / 4,830 | 5 |
| 15c1b5e | 0 | 3.71 s | 0 / 4 / 4,716 | 1 |
| 15c1b5e with the last fix below | 0 | not recorded | 0 / 0 / 4,805 | 0 |

Every failed job named a lost shard. The schedule kills 4 nodes, restarts one of a second machine 18 s later, and kills a third
machine 10 s after that. Since d628473 the repair pace depends on the number of recent failures, but that number included nodes
that came back from earlier partitions and pauses. It now counts only those that are still gone. That fix has had one run, and `Repair.IsNotSlowedByNodesThatHaveComeBack` fails without it.

## Wrong alarms

- Receivers "vanished": links are two-way, and the workload's receiver did not trap exits.
- A process that migrated inside `call-with-output-string` got a node-down from its own port. An open string port stays on the old
  node, as a file does. The recorder no longer uses one.
- A `send` raised 5.4 s after a fault had ended. It was the required report of an earlier loss, by a process that had been paused.
- The first run on real machines showed 24,837 ordering violations with an assumed clock error of 50 ms. Send and receive times
  of messages showed that the clocks differed by up to 126 ms. The same history has no violation with 130 ms, nor with 5 ms after
  each machine's measured offset is subtracted. The report now says when the history contradicts `--clock-error`.

## The second check

Another model that had written none of the runtime repeated the check after encoded mailboxes, burst frames, spare workers, quotas
and task migration had been added. Two things are new. A workload sends small messages at full speed, because recorded messages
are too slow to share a frame. The schedule drains a whole machine under the fleet load, and four of the seven defects were there.

| Symptom | Cause | Fix |
| --- | --- | --- |
| Four nodes of a draining machine were reported as down (run 1). | The machine started about 300 copies of 20 MB at once. In run 2, page faults took 22% of its samples. That this delayed the heartbeats is inferred, because run 2 had no false report. | A draining node starts no copy while 4 MiB are in flight. |
| During the drain, the median tick of the whole cluster took 13.8 s (run 2). | A sender waited for one lookup per pid of a draining node. | The message waits in a hold, and the sender continues. |
| Two batch jobs failed: "lost too often to be rerun" (run 3). | A draining node abandons a task after 1 s. With no other holder the task came back, and each time counted as a crash. | It does not count, and a holder finishes the fourth attempt. |
| A drain never moved four finished jobs (run 3). | A keeper waited to be replaced by a partner that had replaced it during an earlier fault. | It resends its record each second, and the partner replaces it again. |
| After `job-result`, `job-log` had half of the lines (local seed 9105). | A backup that was cut off from the runner was running the job again, and answered. | The client asks every keeper before it reports `running`. |
| After `job-submit`, the job "does not exist" (local seed 9106). | The keeper had announced it to none of the client's registrars. | The client confirms the name at the registrars. |
| A link reported a crash after more than 5 s (simulator seed 771). | The timeout expired while the watcher was frozen for a migration, and started again at the destination. | The snapshot carries the expired timeout. |

Each has a unit test that fails without the fix. Two first attempts at such a test passed without it: one healed a partition instead
of keeping it, and in the other all watchers shared a channel, so one correct deadline served them all.

Not fixed: in run 2 a process left a group just after a drain had moved it, and was still listed through its old node's entry. Groups
are eventually consistent, and docs/tasks.md now says so for this case. The checker still counts it as a violation.

### Runs on real machines

150 nodes on 8 virtual machines of 4 cores carried the fleet load and 4 recording clients. Their network is tunneled and uses their
cores. The full schedule lasts 260 s:

| Seconds | Faults |
| --- | --- |
| 10-48 | Pause of a node (7 s), kill of a router, pause of a router (6 s), pause of a machine (8 s) |
| 59-111 | Partitions of 7-8 s: one machine, one-way out, one-way in, one pair of machines |
| 116-132 | 15 s with a round trip of 30-40 ms and 2% loss each way, between all machines |
| 135-173 | Kill of 4 nodes (7 s), restart of a node of a second machine, kill of a third machine (10 s) |
| 200-261 | Drain, stop and start of a machine; meanwhile SIGTERM and restart of another node |

The drain always ends at its timeout, because the recorders keep spawning on those nodes and hold proxies of their files.

| Run | Commit | Faults | History violations | Slowest report | Fleet jobs: wrong / failed / all | Shards found lost |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 95c3d2c | No partitions; delay and loss for 60 s; a drain of 25 s | 19 false node-downs | 3.73 s | 0 / 107 / 4,514 | 8 |
| 2 | 508a479 | The drain and restart alone | 1, in a group | at once | 0 / 0 / 1,756 | 0 |
| 3 | 74412ed and three fixes | All | 0 | 3.75 s | 0 / 2 / 5,624 | 0 |
| 4 | 8bf65ee and three more | All | 0 | 3.72 s | 0 / 0 / 5,624 | 0 |
| 5 | 39df4e5 | All | 0 | 3.75 s | 0 / 0 / 5,624 | 0 |
| 6 | 7c61602 | All but the drain, in 185 s. Only 250 sends of the large graph finished; the cause was not examined. | 0 | 3.69 s | 0 / 0 / 4,138 | 0 |

In run 1 the script stopped the machine although `alate drain` had failed and listed datasets, 61 s after the kill of another machine.
Every failed job named one of the 8 shards. Later runs allow the default 60 s, so no run shows that 25 s suffices after the fixes.

The clocks differed by up to 89 ms and drifted by up to 23 ppm. A script outside the repository fits an offset and a drift per machine.
Its first version used only messages, of which the clients exchange few. It left errors of up to 46 ms, and 95 ordering violations
in run 4 at a tolerance of 15 ms; runs 1 to 3 are reported at that tolerance. With spawns as further samples no message arrives before
it is sent, and the tolerance is 5 ms.

Run 5, after the last fix:

| Guarantee | Checked | Violations |
| --- | --- | --- |
| Message order | 589,068 recorded messages, 25.6 million in streams, and 422,427 ticks/s at the surviving positions | 0 |
| Structural equality | The same recorded messages, of which 471,127 were graphs, and the streams | 0 |
| Proxies | 750,295 operations that returned and 6,943 that did not | 0 |
| Migration | 64,834 that returned and 1,292 that did not; 914 rounds of the fleet load | 0 |
| Failure reports | 1,008 timed reports, and a fault for every node-down | 0 |
| A cell shared by 20,000 processes | 24 rounds. The load on its home was not measured. | 0 |
| A cyclic graph of 50 MB | 3,326 sends. The servers grew from 53 to 68 GB under all loads together, so this does not show flat memory. | 0 |
| New symbols and code on every node | 116 rounds | 0 |

Over the 251 s with faults, desk VaR took 51 ms at the median, 318 ms at p99 and 607 ms at most. Ticks took 8.7 ms, 1.3 s and 8.9 s.

### Runs on one machine

| Seeds | Workloads | Violations |
| --- | --- | --- |
| 9101, 9102, 9103, 9109 | All | 0 |
| 9104 | Streams, 15.9 million messages | 0 |
| 9105 | Tasks, jobs, datasets, groups, references | 2; 0 after the fix |
| 9106 | Tasks, jobs, datasets; two faults at a time | 1; 0 at 39df4e5 |
| 9107, 9108 | Tasks, jobs and names, under partitions and under rolling restarts | 0 |

Two earlier repeats of seed 9106 were invalid. In one, a stopped client got SIGHUP as the shell that had started the test exited, which gave 67
violations. In the other, every node crashed in an incremental build during which sources had changed; a clean build does not crash.

### Second reading of changed tests

| Change | Verdict |
| --- | --- |
| A cell's content that is sent with the cell is no longer `eq?` to the cell's content. | Right: the receiver of a vector owns a mutable copy. The new test also checks equality, the cell's identity and isolation. |
| The simulator's thresholds are per 100 seeds, and its scripts have become scenario tests. | As strict. The three seeds that once found rare bugs now select other scenarios, so they no longer guard those bugs. |
| A cell may be collected early if one of its holders has crashed and another knows of it. | The operation then raises node-down, so no answer is wrong. The exception is wider than its reason: it does not require that the holder had just forwarded the reference. |
| A returned job may be reported as running, and under pair partitions its result may be withdrawn. | Too weak: it hid the `job-log` defect above. A scripted test and the fault test cover that case. |
| Leaked attempts are not checked with jobs and a crash, nor leaked blobs with jobs or datasets. | No guarantee depends on them, but such leaks are untested. |
| The test of stalled threads no longer requires that no third call starts. | Slightly weaker: it waits for a count of two, which a rising count can pass. |

## The third check

A third model that had written none of the runtime repeated the check after durable storage, relays, sums and validated reads had been
added. It then wrote the two fixes for restarts below, which have had no independent reader.

150 nodes on 8 virtual machines of 4 cores carried the fleet load with **shards of 2 MB, not 20**, and 4 recording clients. After 200 s a
second driver took over, with 100 clients, the same arrivals, and no ticks or background loads. A script outside the repository added
sums of 64 to 500 tasks in which each task owns one element, maps that read a setting, 200 effects per map, and calls that need the catalog.

| Seconds | Faults |
| --- | --- |
| 8-38 | Pause of an executor (7 s), kill of a router, pause of a router (6 s), pause of a machine (7 s) |
| 45-91 | Partitions of 7 s: one machine, one-way out, one-way in, one pair of machines |
| 97-109 | A round trip of 30-40 ms and 2% loss each way |
| 113-135 | Kill of 4 nodes (7 s), power loss on one machine (7 s) |
| 146-198 | Drain (25 s), stop and start of a machine; SIGTERM of another's executor; a machine returns with a disk that is 55 s old |
| 208-250 | Pause of every etcd (15 s); the servers split into four pairs that all clients reach (12 s) |
| 263-301 | Power loss on all machines; 18 s after their start, one disk is wiped, and every replica and marker of another is corrupted |

### What it found

| Symptom | Cause | Fix |
| --- | --- | --- |
| A dropped dataset was listed again (local seed 9210). | A paused coordinator finished a put that the caller had retried elsewhere, and so restored the dataset. | A put commits over a tombstone only after its caller confirms that attempt. |
| After the power loss, no cluster formed. | Each machine had `--join` with the others, and waited for their admission. | A former member proceeds after 3 s. All were up in 4.2 s. |
| Connected clients found the restarted servers only 27 s later, and an idle one took over 4 minutes. | A client tried its addresses only after all 150 former nodes had timed out. | It tries them while a failed subscription has not been replaced. |
| Maps over datasets failed while the servers were split, and once as a one-way partition healed. | The client's first relay reached no holder. | The client then places the task itself. This fixes only a part: see below. |
| `job-result` raised node-down during the failure of one machine. | Its lookup is a transaction without writes, which was not resent to another server. | It is, and a client leaves a silent server after 1.5 s. |
| Without a quorum, puts raised after up to 11.3 s. | They first waited for unreachable stores. | A put has a timeout of 4.5 s without a quorum. A few still take longer. |

### Exceptions in the checkers

| Exception | Change |
| --- | --- |
| Datasets and jobs were listed only after the last fault. | They are listed after every round, and a failed listing or drop must raise within 5 s. |
| A drop excused a missing dataset even in earlier listings. | Only in later ones. |
| A map that raised `not-applied` was not checked for effects. | It is. |
| A pause of the client excused a failed map, and so did holders that were unknown or had long been restarted. | They do not. |
| No sum had over 12 tasks, so relays hardly added. | Every second one has 200. |
| New: a process that uses a cell of its own client need not get a report within 5 s. | docs/guarantees.md says that it waits. Links and monitors are still timed. |
| Unchanged: any recent fault excuses a stale group, and a node-down of a task or a migrating process. | The first never applied in the runs in which it was counted. |

### Second reading of changed tests

| Change | Verdict |
| --- | --- |
| A small map with a paused holder may take 20 ms instead of 10. | Weaker, because the system is slower: tasks no longer start on both holders, so the first map takes 14 ms. The test now allows 15 ms for that map and 3 ms for later ones, for either holder. |
| The test of draining every node waits 1 s before it counts the holders. | The wait could hide too few holders. That is now checked before it. |
| The busy node reports a full load. | Needed, as a relay does not know the client's pinned tasks. The test now makes each server the busy one, the first relay included. |
| A test of a home's failure replaces that of the notice about read loops. | Right: the notice is gone, and `validated_reads_test.scm` covers the reads. |
| The count of descriptors omits Unix sockets. | It hid one leaked etcd connection per client. The total is bounded again. |
| The flooding senders of a paused node start at once. | As strict: the load and the assertions are the same. |

### Wrong alarms

- Run 1 had 3 acknowledgements "before the mailbox". All three receivers migrated, and the script corrected a time from the former
  machine by the clock offset of the new one. That is inferred; later runs synchronized the clocks instead, and had none.
- Run 2 had 762 ordering violations, all in its first 17 s. The synchronization stepped one clock by 39 ms at that time.

### Results

| Run | Commit | False node-downs | Slowest report | Fleet jobs of the first driver: wrong / failed / all | Of the second |
| --- | --- | --- | --- | --- | --- |
| 1 | ad84e64 | 157 | not separated from waits for a client | no report | did not start |
| 2 | 78b28c2 | 5; the first driver ended at 142 s | 3.75 s | 0 / 1 / 4,382 | no report |
| 3 | e2a1253 | 117 | 4.19 s | 0 / 3 / 4,345 | 0 / 155 / 2,752 |
| 4 | 65cc2e9 | 610 | 5.02 s | 0 / 0 / 4,084 | 0 / 158 / 2,755 |

Run 4 is the last. Later commits have not been checked on real machines.

| Guarantee | Checked | Violations |
| --- | --- | --- |
| Message order, and structural equality | 494,460 recorded messages and 22.4 million in streams | 0 |
| Proxies | 747,804 operations that returned and 17,316 that did not | 0 |
| Migration | 41,459 that returned and 1,427 that did not | 0 |
| Failure reports | 4,954 timed reports | 1 after 5.02 s; 610 operations with a false node-down; 5 spawns that never started although no injected fault explains it |
| A cell shared by 20,000 processes | 13 rounds. The load on its home was not measured. | 0 |
| A cyclic graph of 50 MB | 101 sends. The servers grew from 13 to 20 GB under all loads, so this does not show flat memory. | 0 |
| New symbols and code on every node | 51 rounds | 0 |
| Durability, also with an old, an empty and a corrupt disk | 5,551 confirmed puts and submissions, 6,224 reads, 95 listings. Votes were not observed. | 0 |
| One value per name, and one outcome per job | 7,742 operations on contended names, and those reads | 0 |
| Maps and finished jobs without a quorum | 2,588 maps and 1,165 reads over the whole run, and the fleet jobs | 0 while etcd was paused; 3 maps and 149 fleet jobs failed while the servers were split |
| Node-down within 5 s without a quorum, and never "empty" | Every catalog call during three outages | No wrong answer. At least 3 puts or submissions raised after 5.4-8.6 s, and `job-result` after up to 6.4 s. |
| No result lost or added twice, and no stale setting | 6,586 maps and sums that returned, of which 2,726 read a setting | 0 |
| Effects once | 1,279 maps and jobs | 0 |

Not fixed:

- Live nodes are reported as down, mostly after a pause or partition and during a drain. In run 4 one that is no executor stayed
  down for 75 s after its machine's pause. The causes were found later (stalls-after-a-pause.md). The machines were saturated, and in a profile a resumed executor got 0.3 cores.
- A map can fail with "no replica is readable" although its client reaches every holder. From the code, untested: a task's fourth
  attempt may run on a node that is no holder, and a failed fetch there is final.
- Under these faults and the added load, desk VaR took 731 ms at the median and 27.7 s at p99. Single maps took up to 48 s, and
  puts that succeeded up to 42 s (run 3).
- In run 3 a node logged `replica_damaged` 12 s after its pause, with no damage injected. Nothing was lost, and the cause was not examined.

## The fourth check

A fourth model that had written none of the runtime repeated the check after the changes to the scheduler, the task protocol and failure
detection. It changed no code or test. 150 nodes on 8 virtual machines of 4 cores carried the fleet load and 4 recording clients, which shared
a ninth machine of 8 cores. The third check's extra calls ran too, with three new probes of cached reads: a map after another task's write,
a nested map after a write to a cell on a server, and a read after a message. The scripts are not in the repository.

| Run | Commit | Seed | Shards | Faults | History violations | Slowest report | Fleet jobs: wrong / failed / all |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | ae9d4b52 | 44711 | 2 MB | Delay and loss, kills, pauses, one-way and partial partitions, no quorum, a drain | 0 | 3.75 s | 0 / 0 / 3,678 |
| 2 | 9b9c7e87 | 44712 | 2 MB | Kills, a damaged disk, pauses, one-way and partial partitions, a split, a drain | 0 | 3.90 s | 0 / 2 / 3,680 |
| 3 | cd52636a | 44713 | 2 MB | See below | 70 | 3.81 s | 0 / 4 / 4,418 |
| 4 | cd52636a | 44714 | 20 MB | Delay and loss, a pause, a one-way partition, a split into four pairs (10 s), a kill, a drain | 34 | 4.08 s | 0 / 6 / 3,042 |

A first attempt at run 2 with 20 MB shards was stopped before any fault: the disks had 8 GB, and a put raised the quota's error.

After runs 3 and 4, only the default memory limit of `alate node` changed. In run 3 the fleet load ended at 198 s, and the recording at 270 s.

| Seconds | Faults of run 3 |
| --- | --- |
| 2-23 | One machine's packets are delayed by 30 ms, and 3% are lost. This excuses no error. |
| 30-44 | Kill of a machine, which returns with 908 corrupted files |
| 47-82 | 7 s each: a one-way partition out, a pause of a machine, a one-way partition in |
| 89-122 | Pause of every etcd (8 s), kill of 3 nodes (6 s), a partition between the clients and two machines (7 s) |
| 128-149 | Drain (18 s), stop and start of a machine |
| 154-163 | The servers split into 3 and 5 machines, all of which the clients reach |
| 170-188 | Pause of 2 nodes, kill of a machine (6 s each) |
| 236-249 | Power loss on all servers, which discards unsynced writes |

| Guarantee | Checked in run 3 | Violations |
| --- | --- | --- |
| Message order, acknowledgements, reported losses, structural equality | 459,334 recorded messages and 22.4 million in streams | 0 |
| Proxies | 644,368 operations that returned and 7,670 that did not | 0 |
| Migration | 45,621 that returned and 1,009 that did not | 0 |
| Reports within 5 s | 1,649, and 68 with a migrating watcher or target | 0 |
| No node-down without a fault | Every recorded operation, including 35,087 spawns that returned | 65 spawns and 1 read |
| A cell shared by 20,000 processes | 17 rounds. The load on its home was not measured. | 0 |
| A cyclic graph of 50 MB | 99 sends. The servers grew from 14 to 19 GB under all loads, so this does not show flat memory. | 0 |
| New symbols and code on every node | 85 rounds | 0 |
| Durability | 10,223 confirmed puts and submissions, 1,316 drops, 11,373 reads, 110 listings | 0 |
| One value per name, and one outcome per job | 10,228 operations on contended names, and those reads | 0 |
| Maps over datasets, and finished jobs | 3,366 maps and 1,096 reads over the whole run, and the fleet jobs | 0 while etcd was paused; 2 fleet jobs failed in the split |
| Node-down within 5 s without a quorum, and never "empty" | 160 failed puts, submissions, drops and listings, and the failed lookups | No wrong answer. 8 of the 160 raised after 5.0-10.0 s, and at least 5 lookups after 5.0-6.3 s. |
| No result lost or added twice | 9,310 maps and sums | 0 |
| No stale setting | 4,426 of those, and 863 rounds of reads after a message | 0 |
| Effects and console output once | 83,823 effects and 12,964 lines | 0 |

Not checked: a client's sleep, an old or empty disk, the permanent loss of machines, and etcd's votes.

### Anomalies

| Observation | Explanation |
| --- | --- |
| Run 3: 65 spawns and one read of one client failed with node-down on one machine, 5 s into the split. | **Unexplained**, as in stalls-after-a-pause.md. The client machine had up to 198 runnable threads in the 2 s before, and the server at most 13. Every monitor reported its spawn. |
| Runs 2 and 3: two fleet jobs each failed in the split, because a dataset was unreachable. Three were detached. | A job's runner reaches only its own side. In run 2 the logs show that the error became the job's permanent outcome, once after the heal, although the job had no effects. The fourth was a client's `async` loop, and the client reached every holder. Why no rerun reached one is **unexplained**. |
| Run 3: the late catalog errors. | All but one submission (5.14 s, in the split) were in the power loss, when no server answered. Which timeouts add up was not examined. |
| Run 3: 4 sums failed, which the checker counts. | They raised "no server is reachable" 12 s into the power loss, which is right. |
| Run 3: two more fleet jobs failed. | One awaited a running job while etcd was paused, as documented. The other had its result, and `job-drop!` raised node-down 3 s after a machine was killed. That the request was on that machine is a guess. |
| "Every holder is lost or unreachable; put the same value again to restore it", in a split and in the power loss. | The advice is misleading: the files were intact, and the datasets were read again afterwards. |
| Run 4: 30 spawns, 3 pinned tasks and one read of three clients failed with node-down on two machines, in the split. | **Unexplained**, as in run 3. |
| Run 4: 45 interactive jobs that began in the split took over 15 s, and 24 of them over 100 s. Three failed when the cluster was stopped, 120 s after the heal. | **Unexplained.** All were `async` loops or sub-books, and the others' answers were right. In run 3, with 2 MB shards, the slowest desk VaR took 12 s. Tasks that were placed on a side without their shards, and then fetched them, would fit; that is a guess. |
| Run 4: a dataset read that a server began as the split started had not returned when its machine was killed 21 s later. | **Unexplained.** The checker excuses it because of the kill. |
| Run 4: three detached fleet jobs raised node-down in the split, and the ticks have no report. | No side had a quorum. The script stopped the cluster while the driver still waited for the slow jobs. |
| Run 3: desk VaR took 266 ms at the median and 5.3 s at p99; ticks 31 ms and 19 s. | A fault began about every 14 s. These are not the conditions of the targets. |

### Exceptions in the checkers

A second script listed what each exception had excused in runs 1 to 3.

| Exception | What it excused |
| --- | --- |
| Only listings and drops must raise within 5 s. | **The late errors above.** |
| A failed job is excused by two overlapping faults, and a partition that each machine records counts as several. | Seven `job-result` errors. Five had no quorum. **Two came 4-5 s into a split**, in which the client reached a majority of the voters. |
| A lost last message needs no report if its receiver never started or was closing. | Nine messages. Three were sent after the receiver had exited, and six to receivers that never started, on a partitioned or paused machine. |
| Any recent fault excuses a node-down of a migrating process. | Among links, monitors and migrations, none without a fault on a node that the process used or the error named. |
| A process that never ends is excused by any later kill of its node. | None had been silent for over 17 s before the kill; the workload waits for up to 16 s. |
| Reports are not timed for migrating processes. | None was late, of 131 after kills. |
| Any recent fault excuses a stale group, and a partial partition excuses a client's node-down. | Nothing |
| The fleet load allows lost ticks under faults, and omits the feeders of restarted nodes. | In run 3 only 359,000 of 2 million positions reported, so the ticks are not counted as evidence. |
| Crashes are found by text in the logs, which misses a signal, and the power loss discarded most logs of run 3. | Nothing: all 150 nodes were up at the end of each run, and just before the power loss. |

The slow jobs of run 4 may come from fa18d439, which holds jobs at their first server and drops hedges meanwhile. No earlier run showed them, but none
combined 20 MB shards with a four-way split. A repeat of run 4 without that commit was invalid: the disks were too small for the shards, so the fleet load never started.

## The faults of the simulator

The simulator's faults are crashes of nodes and machines, restarts, joins, drains, pauses, delay, loss, duplication, reordering, clock drift, and one-way, pair and group
partitions. It models the catalog, with outages and transactions that commit after they have timed out, and the disks: full, failing, torn by a
power loss on one or all machines, or back with old, empty or corrupt contents. With `--services` and an odd seed, requests fail, streams are forgotten and shards move within a second.
