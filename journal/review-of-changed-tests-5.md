# Fifth review of changed tests

## Problem

A change that lets a test pass looks like a fix. I am a model, and wrote none of the reviewed changes. I read the diff of each existing test that has changed from be7d35bb to e1b57800,
and compared the cases from model testers with their originals. I asked: was the old test wrong, and is the new one as strict? A verdict rests on reading unless it gives a result.
Header comments, added checks and the unreleased wire version 14 are omitted. No file was deleted. One case had left CI without a replacement, and is back. One weakening was open at the end: 29 marks of `timing`. 27 were then removed, and the two whose cases passed without a fix stay.

## Verdicts

| Test | Change | Verdict |
| --- | --- | --- |
| `Tasks.OfSmallDatasetMapsWaitOnlyOnceForAPausedHolder` | The second map may take 18 ms, not 3, if the paused holder was the client's entry. It runs 12 seeds, not one. | Accepted, but **a limit rose**. Each entry has to notice a pause itself, so the old limit depended on the seed, and the manual promises only "milliseconds". All other limits stay. The name is now untrue for that scenario. |
| `socket_read_after_request_outlasts_two_minutes` | Marked `long`, which CI skips. | **Was weaker**: its fix has no other test. The mark has been removed. |
| Six other `long` cases | Likewise. | Accepted, with less coverage of real processes. Five have a unit test or a lint rule, and one is an open bug that needs 0.3.0. |
| Cases that use `$DATA_PYTHON` | Run in `make test-dataframes`. | As strict: CI runs that. |
| `piped_repl_exits_with_zero_after_linked_error` | The runner's timeout is 240 s, not 55. | Justified: it checks no duration, and now completes all 100 runs. One took 0.3 to 0.5 s on a loaded machine. |
| `clients_in_split_prevent_takeover` | An open bug, now marked `timing`. | Justified: it passed once without a fix. Its 15 s are unchanged. |
| `cases/harness.py`, `testbed.py`, `faults/`, `stop_ignores_single_node`, `etcd/test_machine.cpp`, `bench/main_job` | A lone machine gets `--single-machine`, or is resumed. | Intended, with an upgrade step. The harness resumes only a machine whose cluster no other has joined, and `single_machine_restarts_and_refuses_joins` checks the wait. |
| `restart_barrier_test.cpp` | Also rolls back to a disk that lists one machine. | Stricter: the model resumes only a disk that is right. |
| `OverlappingFailures.LostMonitorFollowsItsTargetAtTheEndOfItsEpoch` | The monitor reaches its live target, instead of failing. | As strict: the same 1.9 s, then no false report, then a timely true one. |
| `OverlappingFailures.ReportDoesNotWaitForACongestedFormerNode` | Two losses of datagrams, not one. | Justified: one no longer counts as congestion, so this keeps the open bug visible. The limits are unchanged. |
| `model_node.cpp`, `task_node.cpp`, `fake_job_host.h`, `JobCheckpoints.WaitForAnotherProcess` | Follow new interfaces. | As strict: no oracle has a new excuse. |
| `test_lost_updates.py` | No longer shares a cell first for loop variables. | Stricter: an excuse is gone. Some seeds give other programs. |
| `test_redefinition.py` | A received procedure keeps a redefined built-in. | Intended, with an upgrade step. A local procedure must still follow, and the foreign one must not. |
| `dates_test.scm`, `test_python.py`, `relational_test.scm`, `test_exact_conversions.py` | One text per instant; mixed join keys and a rounding `TRY_CAST` raise. | Intended, with upgrade steps. Each old input still has an exact expectation. |
| `extent_test.scm`, `numerical_methods_test.scm` | The right derivative instead of an error; 70 more roots. | Stricter. The first 420 draws are unchanged. |
| `golden/stored_frames_1.txt` | New layouts of `memoize`, `%memo-entry-current?` and `%read-cell-states`. | Allowed: those lines were added after 22b6b8a9, and no line of that commit changed, here or in `stored_names.txt`. There the first two called no user code that could capture a continuation, and the third did not exist. |
| Cases from testers | Those that kept their names differ in comments or added checks. | As strict. `backup_syncs_its_directories` replaces one with the same fault and checks, and one more directory level. |
| 29 older entries of `expected_failures.txt` | 9f53681d marks them `timing`, so either result is allowed. | **Weaker without evidence.** In the last CI run 27 of them failed as listed, and none passed. The marks hide no regression, since the bugs are open, but a case that stops showing its bug now goes unnoticed. Remove each mark until its case has passed without a fix. |
| `paste_in_history_search_inserts_marks` | Sends the marks only if the mode is on at the paste, not at the start. | Justified: a terminal does so. The check is unchanged. |
| `golden/*_0.4.0.*` | Written again. | Allowed: 0.4.0 was unreleased. The files of 0.3.0 and 22b6b8a9 are unchanged. |
