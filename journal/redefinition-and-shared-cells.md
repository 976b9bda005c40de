# Redefinition and procedures in shared cells

## The problem

A procedure in a shared cell is a read-only copy, so a `define` cannot update it. 0.3.0 tried to detect such *outdated* procedures and raise at a read
or a send. A copied environment did not say whose definitions it held, so the checks guessed: from clocks, from hashes of replaced values, from
fingerprints, from a probe of the cell's home with a 1 s timeout, and from a linkage that only the compiling node had. The owner's other references to a
first content were detached again by up to two major collections per `define`. Each of the forty `bug-redefinition-*` entries patched one path.

A model reviewer ran 500 random REPL sessions twice, with tasks and with direct calls: 324 agreed, 154 raised, and 22 were silently wrong. Eleven cases
were open. A stored procedure also ignored the redefinition of a built-in (9 in place of 108).

## The rule

A procedure in a shared cell uses the newest definitions that its caller knows: its own, those at its start, and those of whoever sent it the cell. If a
needed definition was not sent, the call raises. `freeze` keeps the old ones.

- **Stamps.** Code has its namespace, its generation, its binding indexes, and the names that its form resolved in the main scope. An environment has the
  generation of its latest update. Neither is lost by a migration or when the code is freed and fetched again.
- **Views.** A namespace records the generation of each change of a binding that has been sent, and of each replaced name. "Outdated" is then one comparison.
  Every spawn, task, job and remote update carries the changes, so a missing definition is an error and never an old value.
- **Stubs.** A store wraps each stamped closure that the content holds as a value. The stub calls a relinked copy of the environments. No data is copied, so
  the content keeps its identity.

The same 500 sessions now all agree. `tests/integration/test_redefinition.py` adds remote cells, migration, `eval`, imports and a second client, against a
model with late binding; it fails on 0.3.0 in the first session. 1,400 lines of checks went, with the heap's replacement of segment objects. The new files are about as long.

## Options that were rejected

| Option | Why not |
| --- | --- |
| Always keep the old definitions | The analyst gets old numbers with no error. |
| Only check the stamp, and raise | Sound, but a registry that only grows is blocked for good. |
| Relink at the read, by copying the data that leads to an outdated closure | `box-cas!` and `assq` no longer match, and each store would have to translate back. |
| Store the relinked content in the cell | It changes running processes. |
| An indirection in each slot of a stored environment | Every global load takes the slow path, and a replaced built-in needs other code, not another slot. |
| A check at the entry of all REPL code | It changes the bytecode, and so `procedure-hash` and stored digests. A closure in a snapshot cannot tell whether it came from a cell. |
| Mark a Code as "checked" on the node once it is outdated | It slows the owner's own closures for good, and native callers would need invalidation. |
| One view per process, also from messages | A message with an unrelated box would change a server's other registries, or make them raise. |
| Send all new definitions with any cell | It transfers redefined datasets that nobody needs, shares their cells, and forbids `set!` on variables that the program never sent. |
| For a remote cell, send digests and raise if they differ | It needs a second mechanism, and only helps an equal definition. Sending up to 64 KB of definitions gives the new value for nearly all. |

The first proposal put the whole stamp in the environment. A lambda that names only built-ins has none, so the static part is in the Code. That makes
equal code of two clients distinct, so a whole program (`alate run`, a job) gets a stamp only on forms that name a variable whose definition may run after a
store. Other programs have no stamp, no stub and no view.

## What failed on the way

- **Recursion through the stub.** `(fib 32)` took 245 ms in the owner and 80 ms in a task, against 20 ms, once `fib` was in a box. A slot that its code only calls
  cannot observe identity, so it now holds the target: 14 to 19 ms for both.
- **The owner's callees.** Relinking the copied callees broke `(eq? procedure helper)` inside a procedure that the first send had redirected. Such a stub binds
  its environment to the variables themselves (`has_replaced_original`).
- **Storing that stub again** published the definitions of the first send to processes with no view. A store now renews the process's own outdated stubs.
- **A snapshot from before the first send** kept the replaced closure, whose environment was then collected, so no `define` invalidated it. The first send starts a new epoch.
- **Dropping the 32 KB cap** on redirected procedures made one of them carry the cells of all the others (`sent_cell_blocks_unrelated_daemon`). Such a segment is now copied, never referenced.
- **The new closures of recompiled lambdas** are in the view, and counted as live closures. That gave a false warning in 7 of 200 sessions of a second random test.
- **Attaching definitions only if the value reaches a cell** missed a stub in a parameter, which tasks get by reference.
- I assumed that a cache keyed by address dies before a migration. Nothing guarantees that, so each entry has its object.

The cache of relinked closures would keep replaced contents alive. It hangs from an ephemeron whose key nothing else reaches, so a collection drops it. The key is an old
object where possible, or else a server would relink at each activation.

## Costs

A piped REPL with two threads on a loaded machine, alternating with 0.3.0 three times. The ranges overlap for all rows that are not listed: a vectorized loop that calls
a stored procedure, recursion, stores of data and of closures, tasks, `eval`, and all sends before a redefinition.

| Operation | 0.3.0 | Now |
| --- | --- | --- |
| `unbox` and a call of the content, in the owner | 69-88 ns | 100-116 ns |
| `spawn` and a reply, after a redefinition of a sent variable | 0.7-1.3 µs | 1.1-2.1 µs |
| `call` with a box in the request, after such a redefinition | 0.7-1.1 µs | 2.2-4.7 µs |

A call of a stub that is not vectorized takes about 35 ns in a process with a top level or a view, and 8 ns in any other.

## Limits that remain

- One object cannot both keep its definitions, as a received procedure does, and follow them, as a stored one does. The first send converts the owner's references if it can write
  them. A read-only procedure, such as a task's capture, is therefore no longer `eq?` to its copy in the cell, if it has a stamp.
- A receiver keeps about 50 bytes for each distinct cell that came with a view. Forgetting one would give an old value.
- Whether a whole program can define later is decided by the names that it uses (`eval`, `load`, `environment`, `call/cc`), as before. If it calls `eval` only through a procedure from another
  process, a redefinition raises; see the last section.
- The source of an anonymous `lambda` from `eval` is not kept, because that memory would not be bounded by the number of names. It raises after the replacement of a name that it uses.

## Found by longer runs of the model test

- Between seeds 60 and 100: a reimport leaves a stored procedure on the old version's variable, which is an alias of the new one. A later `define` of the name marked the alias as replaced but did not
  recompile its users, so the call raised.
- Between seeds 100 and 500, a wrong value: the replay log of a migration replaced an entry with an equal later one, and lost the variable that only the first had allocated. All later library variables shifted by one.
  Keeping the sources of `eval` definitions had exposed that. The later entry now inherits the first one's index.

## Four gaps that reading found

A model listed three ways to an old definition, and a model tester found a needless error. Each was reproduced first.

| Gap | Before | Now |
| --- | --- | --- |
| A whole program gets `eval` from a dataset, and redefines a helper of a stored procedure | The helper gave 2, the stored procedure 1. | The definition raises. |
| The rerun of a job stores a procedure, and the client redefines its helper | 12 after a first run, 11 after a rerun | 12 |
| A macro assigns an import, and its library then defines that name | Old and new expansions counted in two variables: `(5 105 10)`. | The reimport raises. |
| A macro names a built-in, and its library then defines that name | Old expansions keep the built-in. | Unchanged: the manual says so, and a forwarder would prevent inlining. |

- **The word list no longer selects an answer.** A whole program records in its binding table the names that it uses, and how many definitions of each variable it has. Any further
  definition of a sent variable, or a replacement of such a name, raises once the node has had a shared cell. By the same count, a definition that a received `call/cc` repeats raises too.
  Stamping every program would give the new value, but would put stubs and per-client code on the path of every batch program. My first version kept the counts in the `Namespace`; a job's
  program can migrate, which loses that. The test for a shared cell is per node, so another user's cell can cause the error in a job.
- **A job's thunk keeps its stamps** in annotations, as it keeps the identity of dataset rows, so the format's version is unchanged and unstamped thunks have the same bytes. Stamps alone
  fixed a replaced built-in but not a variable: the callees were in a snapshot segment, which was read as a result of `freeze` and so kept its definitions. The writer's test for a thunk
  (its root is in a capture) misses a thunk that is itself a snapshot, so the caller now says whether to keep stamps. Datasets must not have stamps, since their digests would differ by client.
  A thunk that an earlier release stored has none.
- **The moved import.** Moving only the forwarder would read one variable and assign the other, and a second expansion has failed before (`bug-reimport-misses-helper-moved-into-library`). The old
  exception also missed an assigned variable whose library had been reloaded since; the check now follows aliases.
- **A task that fetches a registry** still raises, where 0.3.0 ran the old definition. The sender cannot know that the task will find a cell: `whereis` needs no capture. Carrying up to 64 KB with every start
  would slow each map after any redefinition. Fetching the definition from the client at the failed call would be exact and free otherwise, but needs a request that can suspend inside relinking, and the client
  would have to keep replaced values for running tasks. Neither was built. The manual now says which sends carry definitions, and the error names the remedy.
