# The check of the promises after the changes since 0.3.0

An independent model tester, who wrote none of the code, recorded what real clients sent and received while nodes failed, and checked the
records. The 32-core host was shared, at a load average of 20 to 50. Every seed was new, and no run was repeated.

## Histories

The promises are those of `docs/guarantees.md` and `docs/storage.md`: order, duplicates and unreported loss of messages; equality of values;
linearizable cells; one runner in a migration; reports within 5 s; complete group lookups; effects and output once; one value per name; and the
durability of confirmed puts, drops and jobs. `tests/faults/run.py` has 33 checks for them. The other loads are scripts outside this repository.

| Load | Commit | Operations | Faults | Result |
| --- | --- | --- | --- | --- |
| `tests/faults/run.py --seed 4103 --duration 150` | 5c3770d9 | 558,019 | 24 | No violation |
| `--seed 4105 --duration 150 --machines 2` | d291f193 | 597,420 | 24 | One late put (1), and one false report (5) |
| `--seed 4111 --duration 150 --machines 5 --nodes-per-machine 2 --concurrent-faults 2` | 73411d7f | 639,504 | 44 | 9 missed deadlines (2) |
| `--seed 4115 --duration 120` | cdb28f2e | 662,101 | 24 | 10 violations of deadlines (2); one is a lost message that was reported only at the client's exit |
| A second checker of all workloads, five machines | 5c3770d9 | 172,876 | 12 | Only refusals: 156 migrations to a draining node, and 4 sends while the receiver's former node was unreachable |
| The same, three machines | 8d3c3684 | 195,197 | 19 | No flag |
| Puts, drops, reads and listings, with damaged and rolled-back disks | d291f193 | 14,493 | 31 | One value for each of 1,205 names; one name had two successful drops (6) |
| Cells and a port | d291f193 | 98,211 | 17 | No flag |
| Power losses that discard unsynced writes, three and two machines | 5c3770d9, d291f193 | 8,461 datasets, 1,880 jobs | 18 rounds | Nothing confirmed was lost |
| Crashes during changes of the catalog's members | d291f193 | 373 puts | 31 rounds | None lost |
| Growth, decommissioning, rolling restarts and a restore | 5c3770d9 | 1,309 puts, 964 jobs | 24 | No flag |
| Maps and jobs with effects | 73411d7f | 13,595 maps, 1,291 jobs | 19 | No flag |
| Messages to migrating receivers | 73411d7f | 1,136,549 | 20 | No violation |

The risk example printed the figures of 0.3.0. Two small runs of `bench/main_job/run.py`, one with a paused machine, had only right answers.

## Use from the manual

About 95 scripted procedures covered upgrades of two, three and four machines that 0.3.0 had filled, rolling restarts, reboots, `cluster resume`,
`defragment`, restores, changed ports, `alate node`, `--load` and the files of tasks. None lost data. REPL sessions, the examples of the 0.3.0 manual and
4,000 generated CSV files ran on both versions. No CSV file that both accept was read differently; 48 now raise with an option to pass.

## Findings

1. `catalog/put_raises_late_in_split_of_two_machines`: 11 to 16 s instead of 5 s, as in 0.3.0.
2. `messages/past_client_sleep_delays_failure_report`: the 30 s wait after a wake continues after the client has reconnected, as in 0.3.0. All 19 violations
   were on a client that had woken 11 to 24 s earlier. The first guess, a starved CPU, was wrong: the case takes 22 s, and passes without the sleep.
   [Fixed since](bug-past-client-sleep-delays-failure-report.md).
3. `messages/concurrent_group_lookups_fail_on_healthy_cluster`, a regression: 20,000 lookups of different groups took 0.25 s in 0.3.0, and now raise after 4 s.
4. `cells/redefinition_fails_task_that_fetches_registry`, `catalog/restart_error_omits_missing_machine` and `catalog/resume_on_new_machine_advises_recover`.
5. The fault injector records a gap of 2 ms between a drain and the following stop, so a refused migration in it has no explanation.
6. A drop that repeats an attempt with an unknown outcome takes the tombstone of a concurrent drop for its own. 0.3.0 has the same code.
7. After a sleep of 325 s, a client's first lookup omitted its own member, which was listed 0.5 s later. It has no case, because of that duration.
8. Tasks that capture a part of a cell's content, and delete it with `eq?` in a `box-update!`, delete nothing from 100 records and succeed with 5,000.
   The manual leaves that identity unspecified, but a size selects the answer.
9. After a single machine was restored from a copy without `cluster recover`, lookups omitted a member on an attached client for about 18 s.
   That is the stated limit for a commit whose every disk is rolled back.
