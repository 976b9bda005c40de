# Exemptions in the fault checks

A model's review of 2491d04 listed 24 gaps, W1 to W24, in `tests/faults` and the simulator. Another model, which had written none of the changes
since, compared each with the code and narrowed W10, W11, W18, W20, W21 and W23. Quotations are from `docs/`.

## Restored checks

| Check | Test |
| --- | --- |
| An isolated put is `not-applied` | `datasets_test.cpp` |
| A sleeping client: a spawn that has not started, the crash of a sender's node | `test_client_sleep.py` |
| Every kind of frame that the simulator sends is pinned | `GoldenFrames` and `check_wire_version.sh`. The snapshot, which has the rare kinds, cannot be replaced without a new wire version either. The cost is that a change of timing needs one. |
| The count of names shrinks only under sanitizers; leaked descriptors | `test_quotas.py`; `test_connection_guards.py` |

## The gaps

| Row | State | What is still excused, and why |
| --- | --- | --- |
| W1, W2, W9, W19 | CI injects every listed fault, with the timing checks in the release build. A missing fault or a skipped test fails. | The runs use one seed and three servers. |
| W3 | CI runs 300 seeds. Rare failures have scripted tests. | The README lists those that still fail. |
| W4-W7 | Every operation is timed, also one that never returns. A failed job needs the loss of the quorum. | Two outages within 5 s count as simultaneous: see W23. |
| W8 | Closed: cells have no replicas. | |
| W10 | A client's task may fail only without any server, a group's join without half of the cluster, and a lookup also "if a node with members of the group is unreachable". Puts, drops and listings are checked. Each excuse ends 5 s after its outage. | A storage error is excused if a catalog request, of any node, was lost during the operation. A read is excused by the outage of two machines, which can have both holders, and a put, drop or listing only by more than CAT3 tolerates: two of up to four machines, or three of more. Also one [open bug](bug-cluster-restart-omits-client-group-members.md). |
| W11 | Checked in every seed, also for cells. A second report of a loss needs a further outage. | The first may come at any time after an outage, since "the sender's next `send` to that pid raises". So may those to a process that has been on its client. |
| W12-W14 | Watches and cell operations are timed under all faults, also after a move. | "A watcher that is migrating sees the report when it resumes." A drained process counts as on any server until its next event. |
| W15 | Lost ticks are bounded by the failure's duration and the unreachable positions. | "A message in a mailbox dies with the receiver". |
| W16, W17, W24 | **Unchanged.** | A benchmark that misses a target exits with 0, CI runs the three scenarios at a small scale, and the integration tests' timeout is 120 s. |
| W18 | A paused sender, a receiver that is closing or never started, and a disturbed spawn all need a report. | A message "to a process that has exited is dropped". Those to the sender's own client wait: "the sender sees no error". An outage of under 5 s needs no report if the receiver closes in it. |
| W20 | Only a client that the home does not know may lose a reference, after a holder's exit. | "The exception is a client that has never been in contact with the home". A collection within 5 s of the exit is not excused. |
| W21 | In a client's pair partition an operation ends in 5 s. One on its own client's cell ends in 5 minutes. A paused watcher is timed from its resumption. | A relayed watch may stay in effect. "Its own work waits for it for 5 minutes". |
| W22 | Clients know only the first servers' addresses. `StrandedClient` has scripted tests. | |
| W23 | No fault excuses a stale group. Joins, leaves and lookups are separate operations with their own needs. A client in a minority must finish its maps. Each addition has its own digit. A run also fails if a node has vanished. | A node-down up to 5 s after a fault, since reports come "within 5 seconds". A router that starts more often than the faults explain has crashed. A map with effects may fail with any server: a task is rerun "unless it is pinned or has begun an outside effect". |

`test_fault_checkers.py`, `exemption_test.cpp` and `RandomScenarioTest` show that the checks can fail. Those of members, puts and lookups
failed on the unchanged code:

- [A member that had migrated to a client was omitted](bug-group-omits-member-migrated-to-client.md). Fixed.
- [A put failed despite a quorum](bug-put-fails-after-loss-of-half-of-servers.md). Fixed.
- [A restart of every server omits the members on clients](bug-cluster-restart-omits-client-group-members.md). Open.
- [A server that had missed a leave failed every lookup](bug-missed-leave-fails-group-lookups.md), in seed 8514. Fixed, except for relayed and imported joins.

`check_silent_losses` had rejected correct histories, in which a message waited for its isolated client until the receiver closed. It now requires delivery within 5 s of the heal.

## Mutation checks

Each mutation was applied temporarily to 95220151, and `simulator 0 300` ran with the narrowed check and with its former condition.
Without a mutation no seed fails.

| Mutation | Violation | Failed seeds, former and narrowed |
| --- | --- | --- |
| `TaskDispatcher` on a client fails a lost task instead of rerunning it | "a task without effects failed" | 1 and 2 (95, 298) |
| `ProcessGroups::relay_bucket` confirms no join while any server is unreachable | "a join on a connected node failed" | 12 and 19 (22, 32, 41, ...) |
| `LossReporter::add_loss_mark` repeats its report after 15 s and 30 s | "a reachable process was reported as node-down" | 0 and 9 (44, 71, 93, ...) |

## Tests that changed since 2491d04

| Change | Was the old test wrong or outdated? | Is the new one as strict? |
| --- | --- | --- |
| `checkers/failures.py`, `checkers/storage.py` | Too lax. The time limits moved to `deadlines.py`. | Stricter, except that two outages 5 s apart now excuse a job. That is right: a restarted voter does not vote at once. |
| `history.py`, `injector.py` | It never timed a moved process, and could skip a fault. | Stricter |
| `workload/messages.scm` | Wrong: its wait could expire during the sender's pause. | Yes: still 6 s of running time. |
| `workload/objects.scm` | Outdated: 20,000 reads exercised replicas, and a blind store can now raise. | Yes: retries are bounded, and each conflict needs another write. |
| `replica_reader.*`, `object_workload.cpp` | Outdated: the code is gone. | Stricter: every read is compared with the home's version. |
| `simulation.cpp` | Wrong: it gave clients addresses that they cannot have. | Stricter in that. They reconnect every 3 s, as real ones do. |
| `group_scenario_test.cpp` | Wrong: it accepted a partial list after a silent crash. One round trip could list an exited member. | Yes for answers. The limit is two round trips if other nodes have members. |
| `test_fault_checkers.py` | One invalid history had a process that moved without a cause. | Yes: its replacement is a late report without a drain. |
| `test_connection_guards.py` | Too lax: 19 leaks for 20 clients. | Stricter: none for 100, beside a pool of 16 connections to etcd. |
| `test_profiling.py` | Outdated: it required replicas. | Yes: exact counts. |
| `client_tracker_test.cpp` | Outdated: scopes are fences now. | Yes: `FenceServiceTest.KillsOneScopeOnceAPartitionHeals`. |
| `kill_without_quorum_misses_string_job` | Wrong: it required a guess that [cancelled another job](bug-kill-without-quorum-cancels-other-job.md). The manual says to write the name "as `alate top --by job` shows it". | Yes: the original symptom fails it, and the quoted name must kill. |
| 30fb4ea1 | Too lax | Stricter, but catalog and disk faults still excused a join. They no longer do. |
| 7081e4d3 | It only adds a test. | |
| 7ee2483e | Wrong: it missed the outages since the last sample. | Yes: it adds only outages that are in effect. |

## Tests that changed since a1f25c63

Two models that had written none of these changes reviewed them, up to 0019dcc5.

| Change | Was the old test wrong or outdated? | Is the new one as strict? |
| --- | --- | --- |
| `group_workload.cpp`: an even split excuses a lookup | Wrong: it required a join on one side and a lookup on the other to succeed, which forces an omitted member. | No: it also excuses a lookup when that half has crashed, as the manual now does. |
| `outage_history.cpp`, `cell_history.cpp`, the router check | Too lax | Stricter |
| `lost_update_through_untracked_paths` | Its fixed paths moved to a passing case. | Yes |
| `procedure_value_reads_test.scm`, which is newer than a1f25c63 | No: it lost the assertions of rules that were undone. | No: those paths are expected failures again. |

One run of `kill-router` and, 0.6 s later, `kill-machine` on another of three machines had three "no quorum" errors that the checker did not excuse. The killed
router's catalog member had not been promoted again, so two voters were missing. The checker records no machine for that fault. It is unchanged, and CI does not run that pair.

## Tests that changed since bcb4f0f2

A model that had written none of these changes reviewed them.

| Change | Was the old test wrong or outdated? | Is the new one as strict? |
| --- | --- | --- |
| `redefinition_forces_promise_again` | **No.** 55742445 replaced it with a different program. | **No:** it lost a promise that is stored after the sharing. The old case, which passes, is restored as `redefinition_forces_stored_promise_again`. |
| `LeaveOnAnUnreachableNodeWaitsForTheDeparture`, `LeaveWaitsForTheDeparturesFromAllFormerNodes` | Wrong: the caller cannot tell their empty list from [an omitted member](bug-group-omits-member-migrated-to-client.md). | Yes, but neither version noticed a leave that ignores `ArrivalTable`. Both now check the duration, and the second fails on that mutation. |
| `check_silent_losses` | Wrong: a message to the sender's own client waits without an error. | Yes: only that deadline moves, to 5 s after the heal. More losses need a report. |
| `checkers/deadlines.py`, `failures.py`, `reachability.py`, `workload/messages.scm`, `test_fault_checkers.py` | Too lax: any outage excused a group operation. | Stricter. Each removed invalid history has a counterpart. |
| `group_workload.cpp` | Too lax for affected callers. | Stricter, except that a host also counts if it had a member during the lookup, which is right. |
| `cell_history.cpp`, `dataset_workload.cpp`, `model_cells.cpp`, `model_node.cpp`, `task_workload.cpp`, `outage_history.cpp` | Too lax | Stricter: they add checks, or conditions to an excuse. |
| `HeldMonitorFailsWithinFiveSecondsIfItsTargetReturns` | Outdated: it was an expected failure. | Stricter |
| `compiler_test.cpp` | Outdated: the optimizer now treats an undefined procedure differently. | Yes: the same assertions, for defined procedures. |
| `upgrade_refuses_repeated_procedure`, `harness.py`, `random_scenario_test.cpp`, `store_directory_test.cpp` | Neither: shared helpers and a new parameter. | Yes: the same assertions. |
| `group_lookup_fails_after_crash_of_second_machine` | No. Its fix was reverted. | The assertions are the same, but it is an expected failure and a known issue. |
| `kill_after_crash_ends_parent_job_as_done` | New, with 3 rounds where the tester's had 8. | It is less likely to hit the race. It failed on bcb4f0f2 in the one run tried. |
| `put_fails_after_client_sleep`, `fake_job_host.h`, `job_restarts_only_when_stalled` | Neither: a wrapped line, a changed interface and four more jobs. | Yes. The last is stricter. |
| `outdated_procedures_test.scm` | No. 7bd89d83 reverted the check of spawned processes. | **No:** it now checks a task. The case `redefinition_misses_spawn_with_remote_box` covers the spawn, and passes since [a later fix](bug-redefinition-misses-spawn-with-remote-box.md). |
