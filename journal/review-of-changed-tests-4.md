# Fourth review of changed tests

## Problem

A change that lets a test pass looks like a fix. I am a model, and wrote none of the reviewed changes. I read the diff of each existing test that has changed since 22b6b8a9,
and of some earlier ones that had no verdict of their own. I asked: can it still fail for its bug, and was the old test wrong? A verdict rests on reading unless it gives a result.
One check had become weaker. Its correction is mine, and has had no second reviewer.

## Since 22b6b8a9

No file was deleted.

| File under `tests/` | Change | Verdict |
| --- | --- | --- |
| `faults/checkers/processes.py` | A stored read may raise a dataset error if a drop of its key began before the read ended. | The old check was wrong: a round reads what it has listed, and another may drop that. A refused drop, a later one and one of another key excuse nothing, and each has a case. `check_durability` still finds a loss. |
| `faults/workload/messages.scm` | The timer of `await-loss-report` repeats a refused send. | The old workload was wrong: a `send` across a partition raises, as documented, and the waiter had no link to the timer. The 6 s, the draws and `check_silent_losses` are unchanged, and a waiter that never ends still fails. |
| `unit/cluster/simulation/dataset_workload.cpp` | Accepts `unknown` from a put that finds its prefix retired. | The old check was wrong, since the outcome is unknowable. But the new one **was wider**: the message alone excused any write, even without a fault. It now needs a put, a retirement of that name that has begun, and an outage. In 15,000 seeds the excuse applied 481 times, and none failed. |
| `faults/fuse_disk.py`, `faults/machines.py` | Unmount the disks at the end. | No check. |
| `cases/harness.py` | No bound on the ports in a network of namespaces; `read_peak_mib`. | As strict: the bound protects shared loopback ports. |
| `cases/expected_failures.txt` | Removes one entry, and adds eleven. | Stricter. Each added case is new, so no passing test was excused. Ten are marked `timing`, and cannot fail a run. |
| `cases/issues_without_tests.md` | Issues that were fixed or got a test leave it. | No check. |
| `cases/language/memoize_ignores_store_to_box_argument.scm` | A comment. | Stricter: it must now pass. |
| `fuzz/table_fuzzer.cpp` | Follows the new format. | As strict: it reads every row. |
| `golden/wire_13_frames.txt`, `unit/cluster/cluster_frame_samples.cpp` | A field in the reply to a put. | Allowed: version 13 was unreleased. |
| `unit/golden_file.h`, `unit/builtins/golden_formats_test.cpp`, `unit/builtins/library_frames_test.cpp` | Append new lines if `ALATE_PIN_RELEASE` is set. | As strict: they never change a line, and check every one. |
| `integration/random_loops.py`, `integration/random_programs.py` | More forms. | As strict: the interpreter remains the oracle, and no form of 22b6b8a9 is removed. Each seed gives another program. |
| `integration/test_ephemeral_nodes.py` | A refused migration must name its cause. | Stricter: any error had sufficed. |
| `dataframes/test_polars_and_arrow.py` | A null among booleans must raise. | The old expectation was a wrong answer, false for a null. The same input has its own test. |
| `dataframes/test_parquet_and_sql.py`; `test_fault_checkers.py`, `test_foreign.py`, `test_native_tier.py`, `test_numeric_oracles.py`, `test_python.py`, `test_sql.py` and `test_vectorizer.py` in `integration/` | New tests. | Additions: no line is removed. |
| `captures_test.scm`, `memoized_arguments_test.scm`, `dates_test.scm`, `relational_test.scm`, `extent_test.scm`, `hot_code_test.scm` | Likewise. | Additions. |
| `scopes_test.cpp`, `services_test.cpp`, `group_scenario_test.cpp`, `overlapping_failures_test.cpp`, `proxy_scenario_test.cpp`, `retirement_test.cpp`, `heap_test.cpp` | Likewise; three are expected failures. | Additions. |
| `unit/simd/kernel_test.cpp`, `unit/simd/program_generator.h` | Random programs with a search. | As strict: without a search, the 600 seeds make the same draws. |
| `released_wire_versions.txt`, `stored_frames_1.txt`, `stored_names.txt`, `test_durable_datasets.py`, `test_job_checkpoints.py`, `test_service_tables.py`, `serialize_test.scm`, `stored_continuations_test.scm` | Pin the formats of 0.4.0. | Stricter: no stored line changed, and each older file is still opened. |
| `simulated_network.cpp`, `simulated_network.h`, `model_cells.cpp`, `placement_test.cpp`, `lists_test.scm`, `upgrade/pin_release.py` | A counter, a changed interface, new tests and a comment. | As strict. |

## From 320bb45a to 22b6b8a9

| File | Change | Verdict |
| --- | --- | --- |
| `test_foreign.py`, `test_sql.py` | 1,600 MB instead of 400 and 600 under a sanitizer. | Justified: an idle helper takes about 200 MB there. The leak and the sort are 4 GB each, must still raise a limit error, and the next call must work. The release build keeps its limits. |
| `test_vectorizer.py` | 1,200 s instead of 500 for a run under a sanitizer. | Justified: it compares outputs, and measures no speed. The release build keeps its timeouts, and a hang still fails. |
| `group_scenario_test.cpp` | Rewritten for the records in the catalog. | As strict under the new rule. A minority now refuses a join, and a silent server fails lookups until it restarts. The five old expected failures are ordinary assertions, or their scenario is refused. A repeated lookup may take one catalog read more. The first review restored the one changed timing. |
| `group_workload.cpp` | Likewise. | `GroupHistory` checks every lookup against a model, where the old one excused a known issue. A failure needs an outage of the catalog or of the named host, and none is allowed in a rolling restart or at the end. It also checks for leaked records. |
| `outdated_procedures_test.scm` | Deleted. | Justified: the error that it expected no longer exists. `stored_procedures_test.scm` has its scenarios, and expects the new value. |
| `golden_frames_test.cpp`, and the deleted `wire_12_frames.txt` and `wire_12_snapshot.txt` | Samples replace a hash of 150 simulated runs. | Stricter for encodings: every byte of a sample is pinned, and every simulated frame must have a sample's layout. A change of behaviour with the same layout is no longer noticed, and the hash could not tell it from timing. Only the current version's files were ever read, and `released_wire_versions.txt` keeps the checksum of 12. |
| `unit/codec/payload_archive.h` | Its functions moved to `src/codec/wire`. | As strict: the default still rebuilds every blob, and the tests now cover product code. |
| `cases/run_cases.py` | Concurrent queues, and reports. | Stricter: an unexpected pass fails, and so does a failed control of an expected failure. An exclusive case has 8 or more cores instead of all. |
| `compaction_discards_synced_marker.py` | Deleted with the markers. | Justified. `two_machines_confirm_on_both_disks` checks the same promise for seven operations, and its control requires that all return. It has no paused etcd, which `put_with_stalled_learner_is_lost` has. |

## The product changes since 22b6b8a9

I read the diff of `src/`, `lib/` and `python/`, and tried each suspicion with a small program. None gave a wrong answer.

| Suspicion | Trial |
| --- | --- |
| Shifts, `expt`, `log` with a base, selects and integer sums differ in compiled loops. | Boundary values in every mode and with AVX2, against the interpreter: equal. |
| A load from a numeric vector misses a fill, a copy or a store through another name. | 11 kinds of store in 3 loops: equal. |
| A shortcut differs from its library procedure. | 42,000 random calls with exact, zero, infinite and mixed elements: equal, also in their errors. |
| The division of integral floats, the rounding of ratios, `iota` or dates have changed. | Boundary values against 22b6b8a9: equal. |
| Chunks or dictionaries lose a value, or an error on another thread. | Tables of 1 to 700,000 rows through SQL and Parquet: equal. |
| A capture that a loop of `async` has moved misses a write, or loses its identity. | Five periods of writes, on one node and on two: right. |
| `memoize` misses a cell. | A box behind 15 kinds of container, with local and remote stores: right. |
| A cached search is stale, or the collector's copy of a list's spine breaks sharing. | Changing curves, and shared and circular lists, against 22b6b8a9: equal. |
| An idle worker releases a nursery that is in use. | Read: every detachment empties it. |

Builds from just before fd6c4a0d gave no sanitizer report. Under ThreadSanitizer they ran the trials of tables, captures and `memoize`, a program whose nursery grows, and 48 integration tests of SQL, native libraries, services and ephemeral nodes.
Under AddressSanitizer and UndefinedBehaviorSanitizer they also ran the trials of loops and shortcuts, and 302 tests of SQL, native libraries, Python, native code and loops. Later commits ran under neither.

The new rule of `memoize` has a cost. A recursion that receives a procedure with a captured counter, which it increments, now repeats every call: 150,049 instead of 25 for the 24th Fibonacci number.
That follows from docs/tasks.md, since the argument has been modified. A counter at the top level is not compared.
