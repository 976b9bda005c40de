# Review of the tests that changed after 0.3.0

## Problem

Several families of bugs got a new rule at once, and each rule changed tests. A change that lets a test pass looks like a fix. So a model reviewer, which wrote none of
the changes, read the diff of every existing test, checker, workload and CI script since 320bb45a, and asked of each: can it still fail for the bug that it was written for?

181 files changed, and 77 entries left `expected_failures.txt`. Most changes are additions, comments, adaptations to a new interface, or stricter assertions.
The other verdicts follow.

## Weaker without justification, and made strict again

| Test | What it had stopped checking | Now |
| --- | --- | --- |
| `SupervisorTest.DiskFromBeforeGrowthDoesNotServeAlone` | After one failure, it waited a minute for the roles. The reason given was that promotion is asynchronous. But the start waits for `is_settled`, which a leader grants only when no change of members remains. A learner after that suggests that the old disk had led a cluster of its own. | The original assertion. It failed again in the next CI run, under ThreadSanitizer. |
| `find_quorum_faults` in `tests/faults` | Any fault of a server within 5 s before a second fault excused the whole second one, even a pause that had ended. The rule of restarts explains that only for a kill or a disk fault. | Only those two count. Three checker cases pin that. |
| The simulator's group workload | A rolling restart allowed no failed lookup. The new checker excused one that named a stopped host. | None is allowed. |
| `LeaveCompletesIfTheFormerNodeCrashes` | The crash moved 200 ms later, past the deletion of the former host's record. | A second test has the original timing. The lookup may raise until the record expires, and never lists the former member. |
| `restart_behind_firewall_exposes_dropped_dataset` | It may accept a refused drop. But the drop was now always refused, in the control too, so neither asserted anything. | A drop must return in both, and the client must not read the dataset afterwards. |
| `backup_of_lagging_learner_loses_job`, `put_with_stalled_learner_is_lost` | The operations could fail in the control too, and in the first case with any error or a hang. | The controls need success, and the first case accepts only node-down. |
| `drain_restarts_job_without_result_space`, `drain_waits_for_result_without_disk_space` | Both accepted either exit status, and neither stopped the drained node. | The first needs the refusal. For the second, see below. |
| `closed_stdin_port_discards_forms` | It was unchanged, but accepted any non-zero status, which a piped REPL now gives after every error. | The exact output and status 0. |
| Seeds 826318 and 828233 | They joined the seeds of fixed bugs, although they pass only because every trace changed. | Removed from that list. The injector no longer cuts a node off from itself, which was the cause of the first. The second is a known issue. |

**One product bug.** `catalog/disk_from_before_growth_serves_alone` confirms a second value for a name, in 0.3.0 too. The disk names no other member, so it votes after 0.5 s, although
its `--join` list names two machines that have not answered. `restarts.md` calls this a limit, and without such a list it is one. With the list, the barrier could wait for those addresses.
That this bug causes the failures of the unit test is an inference from the code. [restarts.md](restarts.md) has its status.

## Wrong expectations

| Case or seed | Verdict | Its limit |
| --- | --- | --- |
| `upgrade_refuses_repeated_cancelling_sum` | Agreed: 0.0 and 1.0 are two values | storage.md (one value per name), and the changelog |
| `upgrade_refuses_repeated_procedure` | Agreed | storage.md |
| `upgrade_refuses_equal_ring_after_drop` | Agreed | limits.md |
| `macro_record_type_changes_with_added_modifier` | Agreed | language.md |
| `circular_list_never_raises`, `sort_inconsistent_comparison_long_input` | Agreed | data-types.md |
| `csv_title_above_unusual_text_columns` | Agreed: the bytes are those of a clean table | tables.md |
| `repeated_pauses_fail_large_migration` | Agreed: the process's node and state are checked for either outcome | guarantees.md |
| `full_learner_disk_truncates_job_log`, `drain_restarts_job_without_result_space` | Agreed | jobs.md |
| `drain_misses_replica_damaged_after_put` | Agreed | It was missing, and is now in limits.md |
| `group_lookup_fails_after_crash_of_second_machine`, `started_machine_fails_group_lookups`, seed 693044 | Agreed | processes.md |
| Seed 826318 | Agreed: a bug of the injector | None |
| `drain_waits_for_result_without_disk_space` | **Not agreed.** Its original assertion holds now, in 6 of 6 runs: a drain of the learner lifts the need for its disk. It has that assertion again, and also reads the result after the learner has stopped. | None |

`reset_machines_start_before_recovered_one` was not replaced, and remains an expected failure.

## Consequences of a new rule, and as strict under it

- **Restarts.** Setups that run `cluster resume`, or start a third machine; writes that raise while the second of two machines is down; the deleted tests of synced markers, which
  `two_machines_confirm_on_both_disks` replaces; the offline defragmentation; the read through a task on a lone restarted machine; the checker's excuse for a restart without a quorum.
- **Groups.** Refused joins and migrations without a quorum; `--load` programs that wait; the deleted cases about the file of clients and the expiry of a server;
  a leave during a lookup, which only the next lookup must reflect.
- **Redefinition.** `stored_procedures_test.scm` has each scenario of the deleted `outdated_procedures_test.scm`, with the new value in place of the error.
- **Defaults and CSV.** Absolute paths for a server's files, the REPL's status, the refused secret, `{}`, mixed time zones, and the errors for ambiguous first and last rows.
- **Merged recoveries.** A put that is concurrent with a drop stays dropped.

## Accepted, with less coverage

- `LostCallerTest` replaces a case of 340 s, and its author saw it fail with the fix reverted. It checks the fence, and neither a job nor the kill of real processes. The deleted case still passed when the reviewer ran it.
- CI has every former stage. The simulator no longer runs under ThreadSanitizer, since it has one thread. Three speed cases, which never affected the status, moved to `bench/`.
- The check of the wire version compares releases, not commits. Nothing now checks that two unreleased builds with one version interoperate.

## Later changes

Four further passes read the changes up to 184bf989, and those of the fix for the old disk. None weakens a test.

- `redefinition_fails_task_that_fetches_registry` was replaced by a case that checks only the error. It is no wrong expectation, and c39c3bce restored it as an expected failure.
- The generator of `test_lost_updates.py` gained loops, and always shares the cell first in those programs. `lost_update_of_read_before_first_send` lists that gap as a bug.
- `interrupted_recover_damages_store` runs `cluster resume`, and the control of the two-machine group cases drains the voter. Both follow from the new rules.
- The injector's drain ends at the instant of the following kill. That closes a gap of 2 ms in the record, in which the node was still draining.
- Seed 828233 has a directed expected failure, `MissedMessage.IsReportedOnceIfBothProcessesMigrate`.

## A wrong guess

The reviewer first made the firewall case run `cluster resume a` and repeat the drop. The client of `a` then read the dropped dataset 15 s later. That is outside the
promise: the manual requires that a waived machine is not running. It did not say what happens otherwise, and limits.md now does.

## After that review

Another model, which wrote neither change, read the last two. `interrupted_recover_damages_store` resumes without the third machine, as the restart rule
requires, and keeps its assertion. The injector ends a drain at the instant of the kill, which closes a gap of 2 ms and excuses nothing else.
