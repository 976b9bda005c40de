# Review of the tests that changed with ranges, cached reads and the dataset cache

A model that wrote none of the changes read the diff of all 73 existing files of `tests` and `bench/main_job` that changed after cbcf1865. None was deleted.
It asked of each whether a change of design required it, and whether it is as strict. Seven were weaker. The system passes each restored test.

| Weakened | How | Now |
| --- | --- | --- |
| `TaskPacer.LetsASmallMapPassALargeOne` | Its tasks got a start delay. With the original instant tasks it fails: 13,312 tasks of the large map finish first, against a limit of 10,000, because a window now grows to 4,096. | The count stood for a time. A second test has instant tasks and allows the small map 10 ms, in place of 1 s, and the same fifth of a larger map. |
| The simulator's stalls | Half of them let datagrams pass, and no random scenario lacked UDP. | 100 further scenarios block datagrams. All 308 fixed seeds also passed once with only complete stalls, and once more without UDP. |
| `cells/remote_update_raises_bare_symbol`, and the rolling upgrade in `test_services.py` | Their text was unchanged, but `(+ old 1)` now travels as an addition, so neither started a process at the home. | Both use both forms. |
| The profile of a setting's reads | Exactly 1,000 waits became 200 to 999. | Also exactly 1,000 with `ALATE_SPECULATION=off`. |
| `datasets/full_substitute_blocks_holder_replacement`, `datasets/small_put_ignores_full_holder` | They count holders, which no longer implies a loaded value. A simulator test has the refusals without disks. | Each holder must also read the right value. |
| The flood of messages in transit | The harness's shorter pause, a correct fix, left the senders 0.05 s to fill their windows. | They get 0.25 s more. |
| Random loops | Half of the 24 seeds went to fallback forms. | Twelve further seeds without those, except under sanitizers. |

## Accepted

- `SumsPerPath` and `HeartbeatPriority` name new tests. The old ones still run, and no safeguard was removed.
- The simulated host reports a killed process that awaited permission, as a real one exits.
- Three quota tests moved to a node without disks, the only kind that datasets can fill. They lost the fixture's check of the peak, which a new test with disks has.
  No test reaches the limit error that a node with disks raises when nothing can be evicted.
- No stored archive or binary changed. `stored_names.txt` and `stored_records_1.txt` only gained lines at their ends, and wire version 13 is unreleased.
- The main job is harder: `spawn` jobs now read a setting for each scenario. Figures of that shape from before and after are not comparable.
- The root in the random loops moved away from zero. With the former triple root the answers are equal too, but seed 23 takes 157 s.
- Every new test has a check, and none asserts a speed. But `tasks/burst_collapses_job_completions` is no longer an expected failure, so CI now depends on its throughput and its latency of 3 s.

Any new random draw in the simulator changes every scenario, so the seeds of `SeedsThatFoundRareBugsKeepEveryPromise` probably no longer reach the bugs that they found.
