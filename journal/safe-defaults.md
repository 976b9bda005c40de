# Five defaults that gave a wrong result

A model reviewer ran each on 0.3.0. The manual documented most of them, which did not make the results right.

## Relative paths in tasks

A map that read `"price"` returned `100 90 100 90`, the files of two servers, where the client's file had 105.

The rule: where the runtime chooses the node, a relative path names a file of the client, and without a client it raises.

- The proposal kept the node's files for all spawned processes. A `(spawn thunk)` in an unpinned task runs on the same arbitrary server and would give the same wrong answer,
  so it inherits the rule. Naming a node ends it.
- The mark is a flag of the process, which migrates with it. A parameter binding would be encoded with every nested task and spawn. A flag of the attempt's owner is lost in a drain,
  and would apply to `(spawn 'n0 ...)` only when n0 happens to be the executor.
- The runtime pins a job's outermost task, so "not pinned" alone would have exempted every job.
- Each primitive calls itself on the client through the existing home call, which waits for a sleeping client and charges memory at both ends. I rejected a protocol of
  chunked reads: it needs its own flow control and its own check that the file stays the same. 20,000 tasks that read 4 bytes take 0.5 s, and 2,000 that read 5 MB
  take 15 s on two servers with 512 MB, with a peak of 400 MB in the largest process. Nothing is cached, so the manual advises capturing a large file.
- Input is a private copy, so a task that only reads is still hedged and rerun. A proxy port would make each read an effect. A pipe is refused for that reason.
- The compiler reads files synchronously. Blocking its worker would stall the node collector, and expanding the file on the client fails if it uses the task's earlier macros.
  So the compilation ends at the first unknown relative path, the file is fetched, and it starts again, as after a failed `load`.

The test runs 400 random operations on the client alone and in six kinds of task, and compares the results. Its first version used files of the checkout as
the servers' files, and overwrote them when it ran against 0.3.0.

## --load

Only the main file was hashed, so a service kept the old code of an edited library. The program is now expanded once before it runs, and all files that this reads are hashed.
A computed `load` is unknown until the program runs. Its hash could travel in the drain report, but a rolling restart loses those reports, so such a program takes the safe path
and is always replaced.

## The latest dataset

`datasets` lists names in the order of their first put, so its last name is the older date after a backfill. `dataset-latest` compares names. A number and a string have no order,
and neither have 1 and 1.0. Raising at any such comparison would depend on the order of the puts, so it raises exactly if no name exceeds all others.

## A piped REPL

It continues after an error, and now exits with 1, so that a script does not take a failed run for a success.

## The secret

A server refuses a secret that the group or others can access. Refusing every group would reject systemd's credentials and the volumes of Kubernetes, and a user's group may be
everybody. PostgreSQL's rule for its key separates the two: only a file of root may be readable by its group. That replaces the exception for `CREDENTIALS_DIRECTORY`.
A client still only warns, because some file systems of laptops report every file as public.
