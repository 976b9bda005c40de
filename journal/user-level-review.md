# Testing the whole system as a user

Each layer had passing tests. The question was what breaks when features are combined. Times are
single runs on a 32-core machine that was shared, with a load average of about 30.

| Method | Result |
| --- | --- |
| The Scheme tests loaded in a task, a job, a daemon, and a process that migrates every millisecond | Migration lost macros, and forgot that a variable was assigned |
| `migrate!` during each kind of wait | A process with a task could not move; a job submitted by its own runner never started |
| Accounts, tasks, jobs and datasets during 16 drains and restarts | A drain failed over proxies in garbage |
| Endless loops over each kind of allocation under `--max-memory 256M` | A weak table reached 2.3 GB, and datasets 735 MB per holder |
| Every built-in procedure but four on all pairs of 52 values, and 9,000 longer argument lists | No crash |
| 48 runs of 250 random writes, sends, captures and moves of graphs, against a model | No mismatch |

## Decisions

- **Tasks are node-bound values.** A remote `await` spawns a process at the home, so it needs no proxy
  operation with a timeout. The first version assumed that this process stays there; a drain moved it.
- **A migrated process replays its compilations.** The alternative was to serialize macros, whose
  aliases point into scopes. Only compilations that change macros, imports or libraries are logged,
  and a client's main process logs nothing, because it does not migrate.
- **Dataset admission counts the bytes of held datasets.** The first version tested the size of the
  shared space after up to three collections. It refused a put right after a drop, because the sender
  still pinned the dropped segments at the holder.
- **A drain asks the holders of its exports to collect.** It waited 3 s, and periodic collection can
  take longer. The regression test failed after 3 s, and now takes 0.2 s.
- **A closure keeps a built-in that is redefined later, with a warning**, unless it is a top-level
  procedure, which is compiled again. Reading every built-in through a variable would prevent inlining.

## Costs

- A remote `box-update!` that conses onto a list returned the whole list: successive rounds of 3,000
  updates took 0.6, 1.6, 2.5 and 3.6 s. An unused result is no longer fetched.
- The piped REPL parsed an incomplete form again after each read: 23.6 s for a million numbers, and
  1.3 s with doubling reads.

## Second review

| Method | Result |
| --- | --- |
| One probe per documented sentence, alone and on three servers, with the outputs compared | `exit`, `command-line`, `register!` and `migrate!` in a task depended on the node. An escape from a remote `box-update!` ran the caller twice. |
| Migration inside libraries, ports, guards and tasks | `task-cancel!` missed a migrated process. A refused map blocked migration for ever. |
| 46 workloads at two sizes | Equal frozen values, chains of weak entries and `memoize` after a large argument were quadratic. |
| 400 runs of 150 random sends of graphs with literals, cells and large vectors, comparing shapes | The first version of closed segments merged a graph with its own receipt. No mismatch after that fix. |

A task's first process migrates by handing its exit callback to a process that stays behind. Moving the attempt itself would
free the old node, but would change the claim protocol for a rare case.

Still quadratic: hash keys that differ only after 1,000 elements or only in a box, and one key in thousands of weak tables.
