# Third review of changed tests

## Problem

A change that lets a test pass looks like a fix. I am a model, and wrote none of the reviewed changes. I read the diff of each test, checker, harness, golden file and CI script
that has changed since 5fe297cc, and asked: can it still fail for its bug, and does CI still run it? A verdict rests on reading unless it gives a result.
The corrections below are mine, and have had no second reviewer.

101 files were modified, and none was deleted. CI lost no check. Five checks had become weaker, and are marked in bold.

## Modified files

| File | Change | Verdict |
| --- | --- | --- |
| `Makefile` | Adds `test-quantlib`. | As strict: no target lost a command. |
| `bench/main_job/clients.py` | Skips a client's lines that start with `;`, and loads `services.scm`. | As strict: every request still needs its answer, and no answer starts so. |
| `bench/main_job/delay_relay.py` | Also relays UDP, with the same delay. | As strict: no check is in it. Figures with a round trip are not comparable with earlier ones. |
| `bench/main_job/jobs.scm` | Adds a fan-out with progress reports. | Stricter: it checks its counter. |
| `bench/main_job/local_cluster.py` | Uses the shared port allocator; `add_machine` is extracted. | As strict: the same cores and options. |
| `bench/main_job/report.py` | The ticks' target is a parameter. | As strict: the default stays 20 ms, and 250 ms applies only to the new durable ticks. |
| `bench/main_job/run.py` | Adds `--positions=service`. | As strict: the default is unchanged, and a service may lose no tick in a failure. |
| `bench/main_job/setting_cost.py` | Takes its two variants as an argument. | As strict: it still checks every answer. |
| `bench/main_job/shapes.py` | Adds `reports_progress`. | As strict: the calls are unchanged when it is false. |
| `bench/main_job/ticks.scm` | The feeder is a parameter. | As strict: existing callers pass the old one. |
| `bench/main_job/workload.py` | Sets `reports_progress` to false. | As strict: no random draw is added. |
| `bench/network/one_way_ticks.scm` | Passes the feeder. | As strict: the same feeder. |
| `bench/pricing/held_out/run.py` | More kernels; the baseline's results need no longer have the same bits. | **Was weaker**, for every kernel, although only `least-squares` has changed its rounding. The exception now names its one kernel. I checked that with stubs, and did not run the benchmark. |
| `scripts/fuzz.sh` | Adds the table fuzzer. | Stricter: the others keep their time and seed. |
| `scripts/packages/build.txt` | Adds libffi-dev. | No check. |
| `scripts/run_ci.py` | Adds the QuantLib stage, and splits ThreadSanitizer's integration tests in two. | No check is lost: the shards collect 1,167 and 295 of 1,462 tests, and have separate reports. |
| `tests/cases/expected_failures.txt` | Removes eight entries, and adds one. | Stricter: those cases must now pass, and none was deleted. Two were rewritten; see their rows. The new entry is a new case, `memoize_ignores_store_to_box_argument`: an open wrong answer, in 0.3.0 too. |
| `tests/cases/harness.py` | Uses the shared `send_signal`. | As strict: a pause has now begun when the call returns. |
| `tests/cases/issues_without_tests.md` | Removes three issues, and adds new ones. | Justified: two have new cases, which fail at 5fe297cc. The third is the exception in `deadlines.py`. |
| `tests/cases/language/memoize_hit_copies_large_argument.scm` | CPU time instead of elapsed time, with the same bound. | As strict for a copy, which is computation. No release has the bug; with a copy added to each call, 300 calls took 7.9 s. |
| `tests/cases/tables/table_add_column_is_slow_for_wide_table.scm` | Likewise. | As strict: 0.3.0 fails it, with 2.1 s of 0.5. |
| `tests/cases/tasks/wide_map_leaves_processes_after_cancellation.py` | Counts the surviving processes for up to 30 s, instead of their effects at a fixed time. | As strict for the bug, whose survivors never end: one added survivor fails it. The bug is a race, and 5fe297cc failed 1 of 9 runs, and 0 of 2 of the old version. `Scopes.KillExactlyTheProcessesOfTheModel` is the deterministic test. The fault checker keeps the limit of 5 s. |
| `tests/cases/tasks/wide_map_survives_cancellation_in_partition.py` | Likewise. | **Was weaker**: it counted only on c0, and the old one counted effects from every server. It now counts on all three, and requires that c0 had tasks. 5fe297cc fails it, with 5,793 survivors. |
| `tests/faults/check.py` | Adds three checkers of services, and a statistic. | Stricter: no checker is removed. |
| `tests/faults/checkers/deadlines.py` | A catalog operation may wait longer on a client that woke within 30 s. | The exception is in `docs/guarantees.md`, so the old checker was wrong. But it **was wider** than the product's: a pause of 0.2 s counted, and a client needs 1.75 s to detect a sleep. A pause under 1 s now excuses nothing new. |
| `tests/faults/checkers/failures.py` | The loss of a pool excuses a job with effects. | As strict: only the new fault adds nodes, and such a job's tasks can run there. |
| `tests/faults/checkers/objects.py` | `check_log` is extracted. | As strict: the same code. |
| `tests/faults/checkers/reachability.py` | Rules for the new operations; a pool's loss excuses a map with effects. | As strict: without a pool, each old operation has the same excuses. |
| `tests/faults/history.py` | Adds `executors`. | As strict: it equals `servers` without a pool. |
| `tests/faults/injector.py` | Adds `lose-pool`, and uses the shared `send_signal`. | As strict: the durations are unchanged, and CI's runs name their faults. A run with all faults draws another order for the same seed. |
| `tests/faults/machines.py` | Adds `start_pool`. | An addition. |
| `tests/faults/run.py` | A help text. | No check. |
| `tests/faults/workload/main.scm` | Adds two workloads. | Stricter: the others remain. |
| `tests/faults/workload/recording.scm` | `await-actors` returns the exit reasons. | As strict: it records the same events. |
| `tests/faults/workload/storage.scm` | Half of the drops are retirements. | As strict: the same checker applies to both, and drops remain. |
| `tests/faults/workload/tasks.scm` | Adds jobs that take checkpoints. | Stricter: their answers and logs are checked. |
| `tests/fuzz/CMakeLists.txt` | Adds the table fuzzer. | An addition. |
| `tests/golden/stored_frames_1.txt` | Three new lines. | As strict: no stored line changed. |
| `tests/golden/stored_records_1.txt` | New lines for jobs and services. | As strict: no stored line changed. |
| `tests/golden/wire_13_frames.txt` | New and changed frames. | Allowed: version 13 is unreleased, and no frame lost its sample. |
| `tests/golden/wire_13_node_requests.txt` | New and changed requests. | Likewise. |
| `tests/integration/conftest.py` | Shards, diagnostics, and removal of a passed test's directory. | As strict: the default is every test, and the logs are scanned before the removal. |
| `tests/integration/harness.py` | Diagnostics, the shared allocator and signals. | **Was weaker**: the diagnostic call of `wait_until`, after the timeout, could still pass the test. It now only reports. |
| `tests/integration/random_loops.py` | More forms and inputs. | As strict: no form is removed, and the interpreter remains the oracle. Each seed gives another program. |
| `tests/integration/test_catalog.py` | Uses `kill_processes`. | As strict: the same signals and wait. |
| `tests/integration/test_client_sleep.py` | Waits until a paused process has stopped. | As strict: the assertions and the 6 s are unchanged. |
| `tests/integration/test_fault_checkers.py` | New cases. | Stricter. This review added the short pause. |
| `tests/integration/test_fault_runs.py` | A run that loses a pool, and a port for that. | Stricter: the other runs keep their options. |
| `tests/integration/test_jobs.py` | Uses `kill_processes`. | As strict: the same signals and wait. |
| `tests/integration/test_main_job.py` | A run with a service. | An addition. |
| `tests/integration/test_monitoring.py` | A new browser test, and shared options. | As strict: the old test has the same options. |
| `tests/integration/test_packaging.py` | Also runs the desk example. | Stricter. |
| `tests/integration/test_proxies.py` | Waits until the client has stopped. | As strict: the same assertions. |
| `tests/integration/test_refused_send.py` | Under a sanitizer, the message and the node have a quarter of the size. | As strict: the release build is unchanged, and the ratio is the same. The test of a delivery had shrunk only its node, and has its 128 MB again. |
| `tests/integration/test_scheduling.py` | Counts all jobs' steps in one interval. | As strict: the same bound. With one user for all jobs, which is the bug's effect, it fails with a ratio of 26 against 6. |
| `tests/integration/test_services.py` | Waits until the client has stopped. | As strict: the same assertions. |
| `tests/integration/test_vectorizer.py` | New tests; a sum is expected in the body instead of the tail. | As strict: it pins the new program exactly, and the comparisons with the interpreter are unchanged. |
| `tests/integration/test_watch_floods.py` | A new test. | An addition: the test that had failed in CI is unchanged. |
| `tests/scheme/data/numerical_methods_test.scm` | Compares the steps of two root searches. | An addition. |
| `tests/scheme/data/statistics_test.scm` | Compares quantiles with a sort. | An addition. |
| `tests/scheme/tasks_test.scm` | A box releases the awaited task; job times; the map that must use every server is repeated. | The old assertion was wrong, since placement avoids a late server. But the new one **was weaker**: one success in 3,000 maps passed. It now needs three consecutive ones within 30 trials. The other changes are as strict. |
| `tests/simulator/main.cpp` | Adds `--services`. | As strict: the default is unchanged. |
| `tests/unit/cluster/cluster_frame_samples.cpp` | Samples of new frames and fields. | As strict: none is removed. |
| `tests/unit/cluster/fake_blob_store.h` | Implements a new method. | No check. |
| `tests/unit/cluster/simulated_catalog.cpp` | An ephemeral server has no vote. | As strict: the same without one. |
| `tests/unit/cluster/simulated_disk.h` | An ephemeral server has no drive of its own. | Likewise. |
| `tests/unit/cluster/simulated_network.cpp` | Adds ephemeral servers. | Likewise. |
| `tests/unit/cluster/simulated_network.h` | Declares that. | No check. |
| `tests/unit/cluster/simulation/dataset_workload.cpp` | A third of the drops are retirements. | Stricter: a retired name is never put again. A refused put says nothing about the value only after a retirement has begun. |
| `tests/unit/cluster/simulation/fault_injector.cpp` | Adds the loss of a pool. | As strict: only new scenarios use it. |
| `tests/unit/cluster/simulation/fault_injector.h` | Declares that. | No check. |
| `tests/unit/cluster/simulation/job_workload.cpp` | Half of the jobs run maps. | Stricter: it checks their logs and counts, and the other half is as before. |
| `tests/unit/cluster/simulation/model_node.h` | A checkpoint interval of 300 ms, and counters. | As strict: no timeout of an older mechanism changes. |
| `tests/unit/cluster/simulation/outage_history.cpp` | Counts only permanent servers. | As strict: a pool's loss excuses no storage failure. |
| `tests/unit/cluster/simulation/random_scenario.cpp` | Options for jobs, pools and services. | As strict: all are off by default, and the short timeouts apply only to services. |
| `tests/unit/cluster/simulation/random_scenario.h` | Declares them. | No check. |
| `tests/unit/cluster/simulation/random_scenario_test.cpp` | Two new tests. | An addition: the seeds of the others are unchanged. |
| `tests/unit/cluster/simulation/safeguard_test.cpp` | New safeguards; `DisjointSummands` names another test. | As strict: that test must fail without the safeguard, and the former one still runs. |
| `tests/unit/cluster/simulation/simulation.cpp` | Ephemeral servers, and a parameter for the timing. | As strict: the same without them. |
| `tests/unit/cluster/simulation/simulation.h` | Declares those. | No check. |
| `tests/unit/cluster/simulation/workload.h` | Declares the workload of services. | No check. |
| `tests/unit/cluster/tasks/admission_test.cpp` | Three new tests. | An addition. |
| `tests/unit/cluster/tasks/fake_job_host.h` | Implements checkpoints. | As strict: the same defaults. |
| `tests/unit/cluster/tasks/fence_service_test.cpp` | A renamed constant. | As strict. |
| `tests/unit/cluster/tasks/flow_limiter_test.cpp` | A new test. | An addition: the others have an upstream time of zero. |
| `tests/unit/cluster/tasks/lost_caller_test.cpp` | Counts the kills of scopes, which replace the fences of tasks. | As strict: the same times, exact counts, and no rerun may be killed. |
| `tests/unit/cluster/tasks/relay_test.cpp` | New tests; the race of hedges and sums is a function. | As strict: the same 1,200 seeds, sizes and bound. |
| `tests/unit/cluster/tasks/task_cluster.cpp` | A parameter for the timing. | As strict: the same default. |
| `tests/unit/cluster/tasks/task_cluster.h` | Declares that. | No check. |
| `tests/unit/cluster/tasks/task_node.cpp` | Models scopes and the maps of jobs. | As strict: a scope's kill now stops the model process, where a fence was only recorded. |
| `tests/unit/cluster/tasks/task_node.h` | Fields for those, services and the backlog. | As strict: the same defaults. |
| `tests/unit/cluster/transfer_test.cpp` | Three new tests. | An addition. |
| `tests/unit/etcd/etcd_catalog_test.cpp` | Waits until etcd has stopped. | As strict: the same assertions. |
| `tests/unit/etcd/golden_records_test.cpp` | New records of jobs. | Stricter: the old record keeps its bytes. |
| `tests/unit/etcd/supervisor_test.cpp` | Waits until etcd has stopped. | As strict: the same assertions. |
| `tests/unit/etcd/test_machine.cpp` | Adds `pause_etcd`. Earlier, 4e2a5148 stopped the router's thread first and destroyed its reactor last. | As strict: neither touches an assertion or a timeout. The old order destroyed the reactor before the router that uses it, which was the fixture's bug. |
| `tests/unit/etcd/test_machine.h` | Declares that. | No check. |
| `tests/unit/math/random_generator_test.cpp` | A new test. | An addition. |
| `tests/unit/node/golden_requests_test.cpp` | Samples of traces and scopes. | As strict: none is removed. |
| `tests/unit/simd/kernel_test.cpp` | A new test. | An addition. |
| `tools/testbed/testbed.py` | Has the port allocator, and a `send_signal` that waits for a stop. | As strict: it makes no check. It stops waiting after 1 s only for a process with a thread in disk wait. |

Changed workloads and protocols give each simulator seed another trace, so a seed that once found a bug no longer replays it. `SafeguardTest` is what shows that the checks still detect those bugs.

## New tests with real processes

Repeats rarely find a race, so I inserted a delay where a slow machine would have one.

| Test | Hazard | Change |
| --- | --- | --- |
| `test_jobs_resume_with_their_state_results_and_log` | If the setup takes over 5 s, a checkpoint is due at each job's first map. That of `survivor` has no obstacle yet, so the job rightly resumes, and the test expected no resumption. A delay of 6 s failed it. | That job may resume. It must still report its obstacle and repeat its whole second map. Eight runs with the delay pass. |
| The same | A job could restart between the kill and the creation of the gate. Read, not seen. | The node is stopped, the gate is created, and then the node is killed. |
| `test_a_pool_takes_over_a_running_batch_and_vanishes` | A job's map starts all of its tasks after 20 s without an exit, and then none can be stolen. A delay of 22 s failed it. | A task ends after 12 s. The pool must still have results, and the test passes with the delay. |
| `test_one_ephemeral_node_joins_and_stops` | It assumed that the other server had processed the exit. Read, not seen. | It waits. |
| `test_restore_has_every_put_from_before_a_backup_under_load_and_faults` | The comparison of file times was true of no files. | It requires some. |
| `test_other_directories_are_refused` | It named port 1, which the test does not own. | An allocated port |

Each test with real processes that I changed passed five runs at a load of over 100 on 32 cores. Not changed: `test_traces.py` needs its task of 1.2 s among the slowest, which a longer stall of several others could prevent.
`test_cancellation_ends_a_chain_of_short_processes` would accept a chain that only stalls for 0.5 s, but cannot fail by timing.
