# Scopes replace the fences of tasks

## Problem

A cancelled task that had the claim got a fence, which went to every server, and was matched against at most 32 ancestors of each process. Six open cases had that one cause.
A node kept only 16,384 fences, so a wider map evicted its own. An ancestor in the middle of a deep nesting was not listed. And only the executor of a task's first process
noticed a lost caller, so migrated tasks and remote children ran on. A fence also named every attempt, so it could not be issued for an `idempotent` task.

## Options

| Question | Options | Choice |
| --- | --- | --- |
| Who learns of a cancellation | One fence per map, to every server; holders that register with the home | Registration. A fence per map would have fixed the two wide cases only. The rule for a lost caller needs each node to know whether the map still runs, which is a registration anyway. |
| When a node registers | After a process has lived for 0.1 s; at its first permit or arrival | At once. A chain of short processes would escape a delay. For the same reason a node holds a scope for at least 5 s after its last member. |
| The path of a deep recursion | Complete; only the innermost scope, with each home holding the next; complete up to 32, and then one entry per home | The last. A complete path is quadratic: 1.2 GB at a depth of 10,000. With only the innermost, the failure of a home in the middle cuts the chain. An entry that stands for others of the same home fails only with the node that alone could cancel them. |
| A scope whose home has never answered | Assume that its map runs; assume that it has ended | Ended. An `async` that a finished map left behind may have its first effect a day after the map's node has stopped. An executor does know that the map of its own task runs. |
| What a map's error kills | Everything; its unfinished tasks | The latter, as the manual of 0.3.0 says. A cancellation is then a list of index ranges. The end of the caller kills everything. |
| A kill for a lost caller | A fact that spreads; local and not remembered | Local. The caller may be alive and have reruns, which a spreading kill once ended. |
| Evaluations and jobs | Scopes too; keep their fences | Fences. Each has one id that its processes always carry, a person or a catalog commit causes each, and a registration per evaluation would add frames to every remote spawn of a short REPL form. A job also has no node that could be its home. |

A map without effects sends no frame, and costs its caller one insertion and removal in a tree. One with effects costs three small frames per executor. A cancelled scope with effects takes about 100 bytes at its home for 24 hours.

## The permit of a remote child

`client_sleep_fails_task_whose_child_begins_effect` is no matter of scopes. The client woke, read the child's buffered claim and granted it, and then heard that the executor had killed the attempt during the sleep.
It could not know whether the child had acted, and reported `unknown`. The suspected race with the move of packed tasks is real, and has the same form: `RemoteClaimTest` shows both.

Now the executor confirms that it has the permit before any other node gets it. So "the executor never had it" proves that there was no effect. That costs a task with remote processes a second round trip at its first effect.
Routing the child's claim through the executor would cost the same, and leave the race open for the executor's own claim. An acknowledgement of the channel cannot stand for the confirmation, because it may be handled before the answer to a resumption in the same packet.

## Tests

`Scopes.KillExactlyTheProcessesOfTheModel` draws maps, spawns, migrations, exits, errors, cancellations and one-way partitions, half of its seeds at depths of over 64, and compares each process with a model that keeps complete paths. Four safeguards each make it fail.

## Limits

- A process that reaches a new node only after its map's caller was lost is not killed there, because that node never hears that the map was running.
- If a map ends and its node crashes within one network delay, or is cut off for 5 minutes, what its tasks have left running is killed. A holder that has not heard of the end sees exactly what it would see
  if the map still ran, and must then kill. Only a map that returned after every holder's acknowledgement could avoid that, and one silent server would then block it.
- The executor's review of attempts after an epoch still takes one long hold if the caller returns during it.

## Two false errors

- After a task's limit error, the next 55 to 441 maps failed, for 70 to 250 ms. The cancelled hedges of that task had filled the share on other nodes, and were still exiting. A task whose share is full now waits for up to 2 s from its arrival, and holds its credit meanwhile, so a flood is still bounded.
  Counting the memory of killed processes would avoid the wait in a share that is really full, but not the race with a cancellation that is still in transit.
- The acknowledgement of `send/ack` is a reply signal, and a client counted its loss like that of a `reply`. It is now marked as silent.

## An idempotent job that lost its worker

It hung because it had the claim from its start, so the stall check could not tell whether it might be waiting for an outside process. Checkpoints made such a job report its first effect, and the same check now covers it.

## Current rules and thresholds

A holder kills 1,024 owners per step. Beyond 32 scopes, a new scope replaces the last one with the same home in the path, and that home cancels them together.
