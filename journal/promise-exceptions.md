# The exceptions to the promises of 2491d04

A model listed 53 places where the docs of 2491d04 promised less than the brief or contradicted each other. Another model compared each with
the docs, tests and journal of version 0.3.0. It ran X6, X23, X26, X31 and X46 on real processes; the other verdicts come from reading.
A *limit* is inherent or by design. An exception with several parts has the verdict of its worst part. 8 are fixed, 13 are bugs and 32 are limits.

| Id | Exception | Verdict |
| --- | --- | --- |
| X1 | A report takes over 5 s when a migration overlaps a second fault | Bug. The crash cases are fixed; a one-way partition that overlaps another remains. |
| X2 | False node-down in a split on saturated machines; a link of two migrating processes breaks | Bug. The link and one cause in a split are fixed; 150 loaded nodes were not run again for this review. |
| X3 | A dataset task or `job-result` fails in a split | Bug. Several causes are fixed, and [it did not reproduce](bug-splits-and-floods-not-reproduced.md) on idle machines. |
| X4 | A job without effects fails for good in a split | [Fixed](bug-known-job-fails-in-split.md). |
| X5 | Dataset work stays delayed after a split | Bug, without a test. |
| X6 | Node-down after up to 10 s when every server stops | Fixed. Puts, submissions, drops and listings now raise within 4.5 s, and a task within 5 s: `late_error_when_every_server_is_paused`. |
| X7 | A lost plain `send` is reported late or not at all | Limit. A client that exits is now told. |
| X8 | A mailbox dies with its process | Limit. |
| X9 | A gap after a report; a plain `recv` names no sender | Limit. |
| X10 | Sharing holds within one send | Bug. Equal frozen values and cell contents are no longer merged, except in `huge_private_copies_are_aliased_in_cell`. |
| X11 | Sending changes mutability | Limit. |
| X12 | Continuations are copied; daemons may not reach a client's cell | Limit. |
| X13 | Reads from a local copy | Fixed: every read goes to the home. |
| X14 | An `unknown` operation may be applied | Limit. |
| X15 | A reference expires after a partition of 5 minutes | Limit. |
| X16 | Every operation on a cell goes to its home | Limit, now for every read too. A node's requests are combined. |
| X17 | A process dies with the node that has it during a move | Limit. |
| X18 | Node-down for a live process after its former node crashes | Limit. |
| X19 | What cannot migrate | Limit. |
| X20 | A migrating or overloaded watcher sees a report late | Limit. |
| X21 | `group-members` omits unreachable members | Bug. It now raises, except after 5 minutes and in [a few overlapping faults](bug-group-lookup-omits-member-in-rare-seeds.md). |
| X22 | Some large structures are copied per send | Limit. |
| X23 | Read-only closures keep a redefined built-in | Limit. A frozen closure still does. |
| X24 | Many separate `alate node` processes fail at scale | Bug, without a test. |
| X25 | A holder of the secret is trusted | Limit. |
| X26 | Updates are lost through indirect reads | Bug. The listed paths are checked, but those under the limits of shared-cells.md lose an update with no error. |
| X27 | "A minority" of machines; one disk with two machines | Fixed: storage.md alone has the counts, and a put waits for both disks. |
| X28 | A lone client and `--nodes N` store in memory | Limit. The README and guarantees.md now state the condition. |
| X29 | A forced recovery loses what had not reached its machine | Limit. |
| X30 | An unrecognized stale disk votes | Bug. Copies of `DIR/data` are recognized; `rolled_back_state_directory_votes` remains. |
| X31 | An `equal?` cyclic value is refused | Bug. Fixed, except for `upgrade_refuses_equal_ring_after_drop` and long cyclic keys. |
| X32 | A dropped dataset stays in caches | Limit: maps work without a quorum. A client's read is now bounded by 2 s. |
| X33 | A task is tried at most 8 times | Limit. guarantees.md now links to it. |
| X34 | An `idempotent` attempt writes late; output combines two runs | Limit. |
| X35 | A job with effects after a restart of every machine | Fixed: jobs.md says that it is `failed`. |
| X36 | A running job's log is on one node, and is bounded | Limit. |
| X37 | What a drain does not move | Limit. |
| X38 | A restart with a changed `--load` file replaces its processes | Limit. |
| X39 | An undecided snapshot is discarded after 10 minutes | [Fixed](bug-sleeping-source-loses-migrated-daemon.md): only if its process has ended with its client. |
| X40 | What fails while a client sleeps | Limit. Spawns survive, and a crash of the sender's node is reported. |
| X41 | A node exceeds `--max-memory` | Fixed: `runaway_senders_exceed_max_memory`. The excess of one collection is a limit. |
| X42 | A flood stops its receiver | Bug, without a test: [it did not reproduce](bug-splits-and-floods-not-reproduced.md). |
| X43 | Tasks that grow late get a limit error | Limit: a task's memory is unknown until it has grown. |
| X44 | A long call delays other processes | Bug: `map_of_killed_client_stalls_node`. The bounded thread pools are a limit. |
| X45 | A kill does not interrupt some calls | Limit. |
| X46 | CPU is shared per node; a migrating heap delays messages | Limit. The delay is gone: calls took at most 35 ms during a migration of 4 s. |
| X47 | Some cycles and weak keys are freed late or never | Limit. |
| X48 | Pages disagree on malformed frames | Fixed: security.md alone describes them. |
| X49 | A blocked router may be detected only at the failure timeout | Bug, suspected from the timeouts (2 s plus 1.5 s). The tests only stop or kill a router. |
| X50 | `--http` has no authentication; data is not encrypted | Limit. security.md now names the variables too. |
| X51 | A new wire version needs a full restart | Limit. |
| X52 | No complex numbers; order of evaluation and of sums | Limit. |
| X53 | Only x86-64 is tested | Limit. |

## Where version 0.3.0 promises less

| Change | Changelog | Verdict |
| --- | --- | --- |
| `group-members` raises while a member's node is unreachable | Upgrade step | Cost of a fix |
| A client's `dataset-ref` raises while a quorum is silent | Upgrade step | Cost of a fix |
| With two machines, a put raises while the learner is silent | Upgrade step | Cost of a fix |
| A voter that starts from a copy waits for the others; a drain waits for the vote | Upgrade step | Cost of a fix |
| Remote reads take a round trip and are not vectorized; tasks share no memoized results | Upgrade step | Cost of a fix |
| More stores raise a conflict; more data is read-only after a send or in a remote `box-update!` | Upgrade step | Cost of a fix |
| A draining node refuses `migrate!`, and passes spawns on | Upgrade step | Cost of a fix |
| A program exits with 1 if a message may be lost; `read-csv`, `parse-dates` and `cholesky` raise more | Upgrade step | Cost of a fix |
| An exit reason may become `memory-limit`; a job that prints waits for its node; a cut terminal line raises | Listed, no step | Cost of a fix |
| A large `reply` waits for the network; a task that waits for a segment is hedged after 200 ms | Listed, no step | Cost of a fix |
| For 30 s after a client wakes, a missing quorum is reported late | Listed, no step | Cost of a fix: the client cannot tell it from a network that has not returned |
| `group-members` raises after the failure of one of two machines | Upgrade step | Cost of a fix, and listed as a bug: `group_lookup_fails_after_power_loss_of_second_machine` |
| Parts of a cell's content lose their identity, or stay in memory, beyond limits | Listed, no step | Describes bugs: `remote_reads_break_identity_in_very_long_list` |
| After a `define`, a cell with an outdated procedure raises | Upgrade step | Hides a bug: existing procedures should use the new definition. The README lists where it does not raise. |
| A procedure in a sent cell may not be `eq?` to the original | Listed, no step | Describes a bug: `sent_cell_changes_many_procedures` |
| An inconsistent comparison can evade a sort's check | Not listed | Describes a bug: `sort_inconsistent_comparison_long_input` |
| A title above a table of text needs `skip-rows` | Not listed | Describes a bug: `csv_title_above_unusual_text_columns` |
| Short tasks that grow in several steps can get a limit error | Not listed | Describes the rest of [a bug](bug-short-tasks-exceed-memory-share.md): `doubling_tasks_exceed_memory_share` |
| A stored continuation resumes the original, until 256 others or 8 MB have been stored | Not listed | More than was promised, but the behavior changes at that bound with no error |

## The bugs that this review reproduced

All four have since been fixed.

| Case | How it shows | Cause |
| --- | --- | --- |
| `lost_update_through_setter_after_second_read` | The total is 101 instead of 201 or an error. | A store through a setter is checked only against the process's last read. |
| `lost_update_through_message_from_parameter` | The total is 1 instead of 101 or an error. | A message carries only the reads of its own expression. |
| `late_error_when_every_server_is_paused` | `with-dataset` raises after 7 to 8 s in about half of the clients. So does a plain `async`. | [Fixed](bug-late-error-when-every-server-is-paused.md). |
| `equal_long_ring_refused_after_drop` | The put raises a dataset error. | [Fixed](bug-equal-cyclic-value-refused.md). |
