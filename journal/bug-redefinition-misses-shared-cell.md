# `define` silently missed a procedure in a shared cell

- **Found by:** An independent model tester.
- **Symptom:** After a map had used a variable with a list of procedures, they ignored later definitions, also in the owner.
- **Cause:** Storing in a shared cell is a send, and a sent closure keeps its definitions, because other processes may be running it.
- **Fix:** The cell is left alone, so running processes keep their definitions. The defining process reads an updated read-only copy of the
  content. When it next sends the cell, it stores that copy if no other process can observe the store, and otherwise raises.
- **Cost:** Only in a process that has made such a definition: each send traverses the value once more, and the first read of each content with a
  procedure traverses that. `freeze` copies definitions instead of using a snapshot.
- **Failed attempts:** A warning alone left the wrong answer. A cache that held the contents kept them alive, so it has keys instead. Storing in `define`
  would change running processes, and raising there would refuse a `define` that is followed by a store.
- **Limits:** The warning remains for earlier references to the content, sends of a remote box, and a process that has migrated. A copy that came back
  from another process is updated like the owner's own. A process that a finished task has left behind sees the automatic store.
- **Tests:** The case `redefinition_misses_shared_cell`, and `tests/scheme/cluster/outdated_procedures_test.scm`.
