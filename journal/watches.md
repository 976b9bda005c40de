# Who pays for a link or monitor

## The problem

The target's end of a watch was part of the target's size, so one client could exhaust the share of another. Three patches (bug-monitor-flood-kills-other-clients-process.md,
bug-retried-monitor-is-dropped-silently.md) added a threshold, a count of 256 excess monitors per sender and a table of 1,024 senders. Model testers then showed four more bugs:

- 2,000 senders with 200 monitors each still killed the target.
- A refused monitor stayed in the watcher's table, and reported node-down for a live process after the target had migrated.
- A `link` within 200 ms of any limit error was refused with no error, because the refusal was a flow control signal that named nothing.
- 2 million watches on a lost node were failed in one pass under the node's lock, at about 1.5 µs each, which is too late for the promise of 5 s.

## The rule

The target's end is charged to the watcher's share on the target's node (`Watch::payer`). Such ends may take half of that share. A further one is refused by a signal that names it,
so both routers and both processes forget it by the paths that any `down` or `unlink` takes. The excess-monitor logic is deleted.

| Question | Options | Choice |
| --- | --- | --- |
| When does a watch not fit? | The share is above 80%, as for `spawn`; or watches take half of it | Half. The first depends on garbage, and would stop a process for its only monitor while its client's tasks are large. |
| Where is the payer kept? | An index into a list in the process's extension; or a pointer in the watch | The pointer. It makes a slot 32 bytes and not 24, but the index would give each watched process an extension. |
| How is the watcher told? | `down` with `memory-limit`; an error per refusal; a synchronous `monitor`; one error for all earlier watches | The last. A `down` for a live process is a wrong answer, 100,000 errors escape any `guard`, and a synchronous call costs a round trip. |
| Which refusals does one error cover? | Those within 200 ms; or those of watches made before it was raised | The second, by a count of errors that each watch records. It has no clock, and the count's wraparound can only add an error. |
| What refuses a link? | `exit` with a failure; or `unlink` with a failure | `unlink`. Its tag already protects a later link, and the router removes its entry only if the process has. |
| A target migrates with more than fits | Refuse the migration; overcommit; refuse the excess on arrival | On arrival. The first lets a flood block a drain, and with the second one client can collect the quotas of all nodes on one. |

My first version left these watches in the migration's snapshot graph, at 48 bytes each, where they counted toward the target's share at the destination. The seeded flood test
refused a migration in one of five runs. They now travel beside the graph.

A killed client withdraws nothing, and its share would stay charged for ever. So a client with watches on a node counts as hosted there, and its monitors are removed when it
has exited or is abandoned. The monitors of daemons on a crashed server still stay until their targets exit, now at the expense of their own user.

A `call` is a message, and stays with the receiver's mailbox. The watch of `spawn-link` is part of the child, which has the parent's payer.

A daemon's uncaught error is now logged unless a process on a server observes it. Asking whether the client is alive cannot be right within the failure timeout.

## Failing many watches

All times are for `many_monitors_delay_failure_report`: 2 million watches, of which detection takes 3 to 3.5 s, on a machine with a load of 17 to 45 on 32 cores.

| Change | Last report | Longest call of another client |
| --- | --- | --- |
| Steps of 8,192, each watch by the ordinary path, and the ends of links parked without a lookup | 7.3 s, 8.5 s under `perf` | 0.1 s |
| One delivery per watcher and step; entries are marked, and erased in a second pass | 5.7 s under `perf` | under 0.05 s |
| One allocation for a `down` or `exit` with an atomic reason, where there were four | 4.5 to 4.7 s | under 0.05 s |

I had expected the three hash indexes of the table to dominate. They were a fifth; the largest part was the cache misses of allocating 8 million list elements
that another thread frees, and of waking the receiver for each message. Grouping by a map then replaced a sort that was a tenth of the profile.

Applying the failures on the watchers' own workers would be parallel, but a `link` between the router's step and the worker's would be broken at only one end. I did not build it.

A watch that awaits its step is *failing*: it ignores the moves of its target, and stays when its watcher leaves, so that the report follows the watcher. A generation in the
index key marks all of them in constant time.

Not changed: when the node returns, the parked withdrawals are sent in one pass, because they must precede any new link.

## A false report after migrations

`migrations_during_crash_fire_monitor` had the cause that its author guessed. A target's new node did not know where its watchers had moved, and sent the notice of the next move to
the node on which they were spawned, which was cut off. The source now sends those routes before the commit.

## Cost

CPU seconds, three runs each on the loaded machine.

| Loop | 0.3.0 | Now |
| --- | --- | --- |
| 5 million local `monitor` and `demonitor` | 0.49, 0.46, 0.55 | 0.62, 0.80, 0.63 |
| 5 million local `link` and `unlink` | 0.57, 0.52, 0.53 | 0.82, 0.87, 0.78 |
| 1 million remote `monitor` and `demonitor`, the client's time | 0.79, 0.83, 1.02 | 1.09, 1.13, 1.01 |
| 3 million `spawn-monitor` and `recv` | 1.34, 1.43, 1.88 | 1.60, 1.85, 1.79 |
| 5 million local `call` | 2.44, 2.76, 2.13 | 2.45, 2.32, 2.00 |

A watch costs two atomic operations on its share. Memory is charged 16 watches at a time, so the node's counter is rarely written.

## The `exit` messages of a flood of links

`test_random_floods_never_harm_another_client` failed in the owner's CI: the count of watches never became 4. It failed in 2 of 500 runs of seed 3 here, and once with seed 1.

My guesses from the code were a leaked link (the client's exit is announced only once) and a monitor lost in a migration. Both were wrong. The REPL's stderr, which the test did not show, said
that a target had exited, and a bystander had the reason `memory-limit`. Grids of a large heap beside 50,000 links did not reproduce it, because the target keeps up with the exits when it has a core.
Nine copies on four cores did, in 1 of 90 runs, with a trace in `enforce_memory_quota`: the flooder had filled the node (24 MB in use), so the owner's share was its minimum of 512 KB,
and the target had 573 KB of unexamined `exit` messages with 44,463 links to go.

So the rule had a hole. A link was the flooder's cost, but its `exit` message was the target's, and flow control cannot stop a sender that has exited. No full node is needed either:
a client that links and exits in a loop could end any process that traps exits and is slow to call `recv`.

| Option | Verdict |
| --- | --- |
| A `BacklogAllowance` for these messages | Nothing would stop the loop, so the node would fill and the target would still end. |
| Release the link's charge when the mailbox is empty | A busy server's mailbox never is, so its clients would get false refusals. |
| Count per batch of taken messages | It needs a test in every `recv`. |
| A record before the message, with the payer and the size | Chosen. It takes the path of the other special messages, so `recv` has no new test. The payer's further watches are refused by the existing rule. |

A message with an atomic reason and its record take 128 bytes, less than the link did. A larger reason could multiply that, so it becomes `memory-limit` once such messages take 80% of the payer's share.
Links within one share are unchanged. A migration drops the records, and the destination admits the messages as part of the target.

The regression test needs no race: its target does not call `recv` until 27 MB of reasons have arrived.

## Current rules and thresholds

Both ends of a link or monitor count toward the share of the process that made it, at 160 bytes each, and may take half of that share on the target's node.
One that does not fit there, also after its target migrates, is removed with no `down` or `exit`, and its watcher is stopped. The limit error arrives
after `link` or `monitor` has returned. Any link or monitor that the process made before that error may be missing; a later one that does not fit raises again.
If the target has another payer and traps exits, the `exit` message counts in place of the link until a `recv` has examined it, or the target migrates.
While such messages take 80% of the share, a further reason that is not a symbol or a small number arrives as `memory-limit`.
