# The duration of CI

`.ci/run` took 46 to 52 minutes on 32 cores, and stopped at the first failure. The target was 25 minutes from a cold cache, which is 800 CPU-minutes.
Each stage was measured alone, on a shared machine at a load of 10 to 60, so CPU time is the reliable column. A child subreaper collected the CPU time of
the nodes, which are daemons. The whole run was not timed for this entry.

| Stage | CPU-minutes | Elapsed |
| --- | --- | --- |
| Release build with tests, no precompiled header | about 90 (the sum of Ninja's times) | |
| AddressSanitizer build | 73 | |
| ThreadSanitizer build, still with the cluster tests | 43 | |
| clang-tidy 22, 757 files | 46 | |
| Fuzzers with their build | | 4:22 on 16 busy cores |
| Unit tests | 2 | 23 s with 10 jobs |
| Integration tests | 19 | 3:33 with 10 workers; 5:39 with 8, beside the cases and the fuzzers |
| 903 cases, without the exclusive and five-minute ones | 29 | 88 job-minutes. With the five-minute ones: 6:20 with 20 jobs. |
| Exclusive cases | 8 | about 6 minutes in sequence; 1:36 on four sets of 8 cores, with three moved to `bench/speed` |
| AddressSanitizer: unit, cases, integration | 13, 1, 60 | 2:34, 0:23, 11:14, with 8 workers |
| ThreadSanitizer: unit, cases, integration | 149 together | 5:38, 1:45, 14:29, with 8 workers at a load of 50 |
| `make check` after an edit of one source file | 5 | 1:29 with `JOBS=12` |

The sum is about 520 CPU-minutes, or 16 minutes on 32 cores. The phases add up to an estimated 22 to 25 minutes: 4 for the release and
ThreadSanitizer builds, 6.5 for the release tests, 10 to 12 for the sanitized ones, and 2 for the exclusive cases.

## What each change gains

| Change | Gain |
| --- | --- |
| clang-tidy 22 in place of 14, with the same 77 checks. It does not traverse system headers. | Three files: 10.9, 20.1 and 24.9 s to 3.9, 8.2 and 11.2 s. It also reported about 40 more sites; one suggestion, a reference to an erased element, would have been a bug. |
| One compile command per file. clang-tidy checked `src/cluster` twice, once per target. | 128 of 885 runs. With the new version, one such file: 14.7 to 2.6 s. |
| No cluster unit tests under ThreadSanitizer. `strace` showed that they start no thread. | 29 of the 36 minutes that its unit tests took in sum, with a single test of 313 s, and their compilation |
| A sanitizer build compiles `src/cluster` once, with the safeguard switches | 128 compilations in each of two builds |
| No ccache in CI, so the precompiled header applies, now also to the tests | Three files under AddressSanitizer: 4.1, 10.8 and 21.3 s to 3.1, 8.2 and 18.0 s |
| 20 cases at once in place of 11. A case uses a third of a core on average. | The five-minute cases now bound the stage. The ports allowed only 30 clusters, and now 90. |
| The checkers' own tests run once | 2 of 3 runs, seconds each |

## What was rejected

| Option | Why |
| --- | --- |
| Compilers in the idle scheduling class, beside the tests | This was the first plan. But a node's workers enter that class themselves for long computations, so they would share cores equally with the compilers. Compilers are confined to a CPU set instead. |
| One job pool that grows and shrinks as tests end | Ninja 1.11 has no job server, and moving running compilers between CPU sets needs a supervisor. On paper, fixed phases with one compiler queue each were as fast. |
| A precompiled header of 32 headers in place of 15 | No gain: 2.9, 8.8 and 19.4 s. Templates and code generation dominate, not parsing. |
| A larger heap for GCC's collector | 2.8, 6.7 and 18.7 s: a gain on one file of three |
| `-Og` for sanitizers | 2.4, 5.7 and 18.7 s, but it would presumably slow the sanitized tests, which are the longest phase |
| Clang for sanitizers | 10 to 30% faster to compile under AddressSanitizer, and 0 to 18% under ThreadSanitizer. It changes the runtime that the tests detect and have been checked against. |
| `-g0` | Not tried: a sanitizer's report needs line numbers. |
| Unity builds | Not tried: any new name in an anonymous namespace could break only the CI build. |
| The cases' stage skips the build, so that two Ninjas never share a directory | Run alone, it tested a stale executable, and seven cases failed. `flock` replaced it. |

## Unexpected passes

The mark `timing` is in `expected_failures.txt`, not in the case, so that it goes away with the fix. 22 entries got it, because their verdict is a race, a duration
or a memory peak that is near its limit. Three of them passed in the first measured run. The 24 unmarked ones that remained later, without the five-minute ones, all failed in two further runs.

## The five-minute cases

`long_partition_kills_rerun_of_idempotent_task` became `LostCallerTest`, which takes 20 ms and fails with the fix reverted. The three
[open cases about a lost caller](bug-idempotent-task-children-survive-lost-caller.md) stay real. They have no fix to revert, and the simulator's tasks neither
migrate nor have processes that a fence kills, so a simulated version would fail for a reason of its own. They start first and sleep beside the other cases.

## One intermittent test

`SupervisorTest.DiskFromBeforeGrowthDoesNotServeAlone` failed once under ThreadSanitizer at a load of 65: the restored member was still a learner directly
after a read that the other voters can answer. It was changed to wait for the promotion, which [a review undid](review-of-changed-tests.md). No sanitized integration test or case failed at that load.

Its cause was in the product: the supervisor took its own stall for a loss of the quorum ([restarts](restarts.md)).

## Whole runs

From a fresh clone and without a compiler cache, on 32 cores, one run each: 32.5 minutes beside other builds, and 26.8 on an idle machine. **That misses the target of 25.**
The integration tests under ThreadSanitizer take 11 minutes of it, and end five minutes after the other queues of their phase. More workers there were not tried.

## Two queues for ThreadSanitizer

Later runs took 35.3 and 37.2 minutes. The integration tests under ThreadSanitizer took 15:24 and 19:24, and those under AddressSanitizer 9:23 and 12:13, so half of that phase's workers
were idle for 6 or 7 minutes. A fifth of the former, selected by a hash of the test's name, now follows the latter in their queue. No more workers run at once than before.
By those figures the phase ends 3 to 4 minutes earlier. That is an estimate, and still misses the target.

Another shard would fit in the idle end of the second phase, for 1 to 2 minutes more. It would run beside the release tests whenever the cases end first, and those have the tightest timing checks, so it was not added.

## Current rules and thresholds

With 16 cores or more, CI runs stages concurrently, and confines the compilers to some cores while tests run.
