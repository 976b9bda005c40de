# Tests that failed intermittently

CI runs about 800 integration tests in three builds, so a test that fails once in a hundred runs matters. The suite was run repeatedly on a
machine with a load of 20 to 60, and each failure was traced instead of rerun. More were faults of the system than expected.

| Failure | Cause | Fault of |
| --- | --- | --- |
| `cluster recover` found the directory of a killed machine in use | The harness took a zombie main thread for the end of a process. Its last thread releases the lock. It now waits on a pidfd. | The test |
| A sleeping client's `recv` raised | The client stopped before the server had fetched the spawned code. Pausing the server reproduces it every time. The spawn fails explicitly, which is now documented. | The test |
| A client aborted with a double free at exit | A process that waited for a map cancelled it after the task component was destroyed. The first guesses, the heartbeat thread and file ports, were wrong; ending the workload early under AddressSanitizer showed it at once. | The system |
| 22 processes of a paused client ended with node-down | The report of a crashed server to every process ([silent failures](silent-failures.md)) | The system |
| A drained machine of two was no catalog member | Between its removal and its return as the learner, the one-member list looked like a lone machine's. Read from the code, not reproduced. | The system |
| A broadcast sent 7 copies under ThreadSanitizer | A timed fallback to the sender ([job latency](job-latency.md)) | The system |
| Two tests of the limit on names timed out under ThreadSanitizer | Thousands of serial durable puts. Names ten times as long reach the same limit. | The test |
| A case's `cluster start` found its reserved port in use, in 3 of 2,500 starts | The previous case's cleanup killed the router before its nodes, so one of them started another router. The nodes are now killed first. | The harness |
| `wide_sum_exceeds_max_memory` had no result within 50 s, in 2 of 60 runs | Only during a load peak, when the runs beside it took 48 and 52 s in place of 10 to 20. The highest of 116 memory peaks was 227 of 256 MiB. It is unchanged. | The load |

## The duration of CI

A clean AddressSanitizer build took 68 CPU-minutes on the loaded machine, and its integration tests 11 minutes with 6 workers; ThreadSanitizer's took 15.
Random programs were a large share of that, although a sanitizer does not see generated code, so those runs now use 4 seeds in place of 24.
The linters run beside the fuzzers, and the two sanitized suites beside each other. Compilers never run beside integration tests, which have timeouts.

## A node-down report during a flood, under AddressSanitizer

`test_messages_in_transit_from_many_nodes_do_not_end_the_receiver` failed in one of four CI runs of that build: a sender got "node a0 is down or unreachable" in
place of `memory-limit`. The first guess was that the test's pause of a0 had exceeded the failure timeout. In 13 instrumented runs the pause took 0.48-0.55 s and none failed,
so that guess was dropped, wrongly. The second was a stall of a0 while it takes the backlog.

Ten copies on four shared cores reproduced it, with the times of both signals recorded:

| Harness | Pause | From the resume to the last result | Failed |
| --- | --- | --- | --- |
| Before, three copies | 1.3 s | 0.2 s | 0 of 3 |
| Before, ten copies | 2.9-5.4 s | 0.2-1.2 s | 9 of 10: every run with a pause over 3 s |
| After, ten copies | 0.1-0.4 s | 0.4-1.2 s | 0 of 10 |

So the report was true. `pause_node` and `resume_node` each looked the pid up with one `alate cluster status` per machine, and four of those ran between the
signals. Under AddressSanitizer each takes 0.25 s on a quiet core, and over a second on a busy one. The harness now keeps the pid. The test itself is unchanged.

## After two refused submissions

Each was refused for one test of 6,800. The second was [a bug in who pays for a link](watches.md#the-exit-messages-of-a-flood-of-links). Its report said only that a predicate was false, so
`wait_until` now prints what the predicate's calls returned, and a failed test prints each REPL's stderr and the nodes' logs.

These were found by reading the harness, and were not seen to fail:

| Hazard | Change |
| --- | --- |
| `kill(SIGSTOP)` returns before the process stops: its other threads run until the one that takes the signal is scheduled. Only `pause_node` waited. | `testbed.send_signal` waits, for the cases, the fault injector and the integration tests. The etcd tests use `waitid`. |
| `pause_node` raised if a thread exited while it read `/proc` | Such a thread is omitted. |
| The benchmark driver's own cluster took random ports in the blocks that other tests had locked and not yet bound | One `PortAllocator` |
| `test_a_user_gains_no_cpu_by_submitting_more_jobs` counted the steps of 30 jobs over a longer interval than those of the one, by the duration of 30 calls | One interval for all, and the same bound |

### Margins find more than repeats

A test that fails once in 200 runs needs hours of repeats. So a scratch copy of both harnesses logged each numeric check with its bound, and each wait that used over 35-45% of its timeout.
Two passes at a load of 70 showed three cases within a factor of about two of their bounds, apart from fixed delays. The suites were also repeated, at loads of 40 to 150 on 32 cores.

| Test | Evidence | Cause | Change |
| --- | --- | --- | --- |
| `wide_sum_exceeds_max_memory` | A peak of 243 of 256 MiB in one of three runs | I guessed unbounded parts or concurrent merges. A trace showed one merge at a time, of at most 34 MB. At every peak jemalloc was retaining free pages: with a decay time of zero, the resident size fell below the threshold at once, which ended that state before the next burst. | [The state lasts 2 s](allocator.md#what-went-wrong). Peaks of 128-172 MiB in 10 samples, from 154-243 in 20. A relay also frees its reports before the frame is copied, which was not measured alone. With that and later changes to hedging: 122-142 MiB in 6 samples. |
| `table_add_column_is_slow_for_wide_table` | 0.41-0.72 s of 0.5, and one failure at a load of 150 | Elapsed time of 0.2 s of computation | CPU time, with the same bound. Likewise `memoize_hit_copies_large_argument`, which is not exclusive and took 0.46 s of 1. |
| `test_leak_raises_a_limit_error_and_harms_no_other_client` | 3 of 8 runs | The killed helper's memory stayed charged until it had exited, so the client's next task was refused. | The charge ends before the kill. A task's new wait for memory had already hidden it in 16 runs. |
| `cluster/tasks_test.scm`: a map of 3,000 tasks uses every server | 1 of 3 runs under ThreadSanitizer | Placement avoids a server whose answers are late, by design. Not traced in that run. | The test waits for one map that uses every server. |
| `test_client_is_told_of_a_refusal_after_the_senders_exit` | 1 of 1 under ThreadSanitizer at a load of over 100; its neighbors took 19 and 24 of 30 s | Encoding 200 MB | Under a sanitizer, the message and the node are a quarter of the size. |
| `tasks_test.scm`: `await` with a timeout of 0 | Read, not seen | The task slept for only 0.3 s. | It waits for a box. |

Not changed, with their worst use of a timeout under ThreadSanitizer at that load: `test_connections_are_per_machine` 92 of 120 s, the runaway of write-once names 64 of 120 s,
and `test_job_results_and_logs_on_disk_need_no_memory` 251 of 500 s. `many_monitors_delay_failure_report` took 4.0 of 5 s, of which 3.5 are the failure timeout.

### Temporary directories

The integration tests kept gigabytes in pytest's directory, and now remove the directory of each test that passes. A case that is started without `run_cases.py` still leaves its own.
I had it remove them at its exit, and three cases then hung in `unlink` on their own FUSE disk, which was still set to hang. That was reverted.

## A nested scan at the memory limit

`test_evicted_datasets_keep_the_identity_of_their_parts` raised a limit error once in CI under ThreadSanitizer, and in 6 of 48 loaded repeats. A task whose dataset was cached took no room in a scan window,
so tasks that waited for nested ones could lease the whole cache, and each further load was charged to the client. Now a cached value counts while the node's datasets do not all fit. The unchanged test then passed 48 of 48.

The first idea was to run two tasks at a time in the test, and to list the wide form as an expected failure. A model reviewer rejected that as weaker, and it was dropped.
Not measured: what this costs a job on the hot set beside a scan. If other windows are full, it gets one dataset at a time.

## A share that rose after a refusal

`test_each_watch_that_follows_a_limit_error_raises_again` failed once under ThreadSanitizer, beside a second CI run, and passed 16 repeats. Its flood was refused at 48,068 monitors, where the usual share holds about 50,800, and the later links then fit.
A share follows the memory that others use, so accepting them was right. What had lowered the share for a moment was not found. The test now floods a second time before its single watches, and requires both floods to raise.
A model that wrote neither change accepted it, and the limit that `heap_test.cpp` now expects under ThreadSanitizer.
