# The audit of release 0.4.0

A model checked the upgrade, the packages, `make test` on two cores and new simulator seeds. The machine had 32 cores and a load of 35 to 100 throughout.
Unless stated, the builds were of commits between 22b6b8a9 and 05190362.

## Upgrade, backup and restore

`tests/upgrade/run.py` fills three machines (on one host) with the old release: about 350 datasets of up to 4 MB, 43 dropped ones, stored procedures, and jobs that are done, failed,
cancelled, dropped, running with an effect, and running in maps with waiting tasks. A job has no queued state. The machines are stopped or killed while a client puts. The new
release starts with the same commands, gets services, is backed up under puts, and is restored into three other machines. Both clusters must have every confirmed value and outcome.

| From | `cluster stop` | SIGKILL of every process |
| --- | --- | --- |
| 2491d04 (0.2.0) | passed | passed |
| 320bb45a (0.3.0) | passed | passed |

Two of those (320bb45a killed, 2491d04 stopped) passed again on a build of 0.4.0 over 8bd57dbd. The script's first run failed because the script was wrong: it expected a restore to rerun jobs that are not `idempotent`, which the manual says fail.

These also worked from both releases, with the old release's risk example giving the same figures before and after:

- An old client on new servers, and the reverse, are refused with both wire versions.
- A mistaken rolling upgrade: a joining machine is refused. The first machine, without `--join`, starts and waits for the others. Going back loses nothing.
- An upgrade without one machine, by `cluster resume`; a return to the old release from copies of `DIR/data`; a restore of such copies by `cluster recover`.

All 16 pages of 0.3.0's manual that have examples, the tutorial included, pass 0.3.0's own documentation test on the new executable.
The changelog had the steps spread over 160 lines, and did not say how to keep a way back. The packages lacked the changelog.

## Packages

`make demo` and `make test` ran in a fresh clone, with a warm compiler cache and the Debian packages installed. The unpacked Debian package and the wheel each ran, outside the checkout:
the risk example, SQL, a foreign call and a service on a cluster with disks, and 5 s of the main job with every answer checked. The wheel and an install from a git URL ran both Python examples.
NumPy and pandas were Debian's, so `pip`'s download of them is untested.

## Two cores

`taskset -c 30,31 make test JOBS=2`: all 1,174 unit tests passed in 162 s. All 1,462 integration tests passed in 54 minutes, on d1b9ceec.
The 1,413 integration tests that are not marked slow also passed in three shards, each on two cores, in 12 to 17 minutes. No test assumed more cores.

## Simulator seeds

Seeds 41,000,000 to 41,099,999, a fifth with `--services`, on 22b6b8a9: 35 failed. `make test` runs only some hundreds.

| Seeds | First | Cause | Result |
| --- | --- | --- | --- |
| 24 | 41000257 | A put's reply was lost, a retirement deleted its record, and the repetition raised "was retired". The value had been readable, so that error was false. | Fixed. Five were traced; all pass with the fix. |
| 3 | 41005071 | Concurrent retirements of one prefix counted each other's commits as failed attempts. | Fixed: only the creations of the pending record are limited. Two were traced; the third passes with the fix. |
| 1 | 41023486 | **A cell was collected while in use.** After an epoch's end the home repeated a grant under its old number. A release of that number cancelled it in transit, and a new proxy then took it for a live grant. | Fixed: a repeated grant gets a new number |
| 2 | 41041270 | A put was refused as `not-applied` with one machine down and a partitioned pair. | Open |
| 1 | 41015148 | The notice of a target's move waited on a congested link, whose timeout is 21 s, while the new node failed. | Open, with an expected failure |
| 1 | 41075351 | A held signal waited for a timeout, a lookup and another timeout. That the partition's change of direction restarted the timeout is inferred from the times. | Open |
| 1 | 41071928 | A notice of missed messages came over 5 s after the outage. That is the path and symptom of `MissedMessage.IsReportedOnceIfBothProcessesMigrate`; the cause was not compared. | Open |
| 2 | 41074693 | The model's sender stays on a draining node, and always had an unconfirmed request when the drain looked. The drain ended with the workload. A real process would have moved. | The model's fault; unchanged |

For the put, there were three options. Success is wrong if the retirement came first. The dataset error is wrong if the put came first. The retirement deletes the record and the tombstone,
so nothing tells which, and the answer is now `unknown`. The simulator requires a put with a quorum not to raise node-down, and exempts exactly that error.

A wrong guess for 41015148: the source of the migrating watcher knew the target's new route, so it could pass that on at its commit. The seed then passed, but only because the run had changed.
A scripted case showed that the source usually does not know the route, and that the delay needs no migration of the watcher. The change was dropped.

With the fixes, 38,500 further seeds from 41,100,000 had one failure, 41110106, "a member is not listed". A `'reachable` lookup without the catalog omitted a member on a client that
its node first heard of during the lookup. The manual allows that, but the checker asks what the node knows at the lookup's end. The checker is unchanged.

On the release's code (9dc2d278), 84,000 further seeds from 52,000,000 ran to their end, 3,000 of them with `--services`. Four more ranges with `--services` were stopped at a time limit. Four seeds failed, and none was traced.
Seed 53152466 reported a reachable process as node-down. With `--services`, 52061323, 53192024 and 53201682 have the symptom of 41074693, a drain that never ends.

## Golden files

`tests/upgrade/pin_release.py` replaces the manual steps of 0.3.0. 0.4.0 adds values, continuations and stores with datasets, jobs, services and a job's checkpoint, and its new names and library frames.
