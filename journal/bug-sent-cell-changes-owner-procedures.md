# Sending a cell changed the identity of the owner's procedures in it

- **Found by:** An independent model tester.
- **Symptom:** After a map had used a variable with a list of procedures, `(delete compute-tax charges eq?)` removed nothing.
- **Cause:** The first send redirects the owner's references to the read-only content, except those to closures that use top-level
  variables. Such a closure must follow a later `define`, and its read-only copy cannot.
- **Fix:** They are redirected too if no `define` can affect them: in a process without a top level, and in a program or job that has no
  pending definition of their variables and does not name `eval`, `load`, `environment` or `call/cc`. What the environments reach gets a
  segment of its own, so that a top-level procedure does not keep the rest of the content alive.
- **Failed attempt:** Without a size limit, a send of one of 900 procedures carried the whole segment, and `spawn-daemon` refused
  the variable of another. So definitions of 32 KB or more are not redirected; see the case `sent_cell_blocks_unrelated_daemon`.
- **Cost:** A first send traverses the content twice. Later sends copy the redirected procedures instead of using a snapshot.
- **Later fix:** [The REPL and the other programs](bug-redefinition-misses-reference-to-content.md).
- **Large data:** If the definitions take 32 KB or more, the values of their variables that reach no closure get a third segment, and do not count.
  That first send takes 0.85 s instead of 0.6 s for a million rows. The test is `sent_cell_changes_large_procedures`.
- **Processes that can migrate:** Their closures are redirected too, since their bindings now list the copies. 450 random programs with
  migrations gave the same results with and without it. The test is `sent_cell_changes_evaluated_procedures`.
- **Second attempt, undone:** The size limit applied only to definitions that refer to a shared cell. `spawn-daemon` then refused an unrelated procedure if they had a port.
  With ports included, it did so if they had a frozen list with a box. With every segment but a literal included too, those programs, `sent_cell_blocks_unrelated_daemon` and
  `sent_cell_changes_many_procedures` passed, but the last failed again once one of its 900 procedures counted its calls in a variable. So it would help few programs of that size.
- **Directly after a migration:** The new node had no `Namespace` until the next use of the top level, so the closures were not redirected. Their lists of bindings
  are now completed from the binding table alone. 1,000 first sends with 3,000 definitions take 29 ms, as before. The test is `sent_cell_changes_procedure_after_migration`.
- **Still open:** `sent_cell_changes_many_procedures`.
- **Test:** The case `sent_cell_changes_owner_procedures`, and `tests/scheme/cluster/cell_procedures_test.scm`.
