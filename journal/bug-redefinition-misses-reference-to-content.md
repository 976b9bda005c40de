# `define` missed other references to the content of a cell

- **Found by:** Model testers.
- **Symptom:** After a box of `pricers` had been sent, `((car pricers) 100)` ignored a `define`, with only a warning. At the REPL, the send also
  made a procedure in the cell differ by `eq?` from its original. The warning appeared after an equal definition too, and for a replaced content.
- **Cause:** The first send redirects the owner's references to a read-only copy, and nothing could undo that. So lists kept the old
  definitions, and closures could not be redirected.
- **Fix:** The segment records which environments followed the owner's definitions. A `define` replaces the objects that reach an affected one
  with private copies, in the heap and on the stack. Other data keeps its identity. An equal constant or procedure detaches only closures. A cell
  whose data has been detached raises in the owner, so no read returns an object that has lost its identity.
- **Cost:** Such a `define` takes up to two major collections. Sends from the REPL copy redirected procedures instead of using a snapshot. If the
  owner has another reference to data with a procedure in it, defining equal mutable data makes the cell raise.
- **Limits:** Definitions of 32 KB or more, and those of a process that can migrate, still lose `eq?`. Continuations keep their definitions.
- **Tests:** The cases `redefinition_misses_reference_to_content`, `sent_cell_changes_repl_procedures` and `redefinition_warns_without_cause`,
  and `tests/scheme/cluster/bound_copies_test.scm`. Later fixes cover [migration](bug-redefinition-misses-content-after-migration.md) and
  [large data](bug-sent-cell-changes-owner-procedures.md).
- **Still open:** A model tester found both. `equal_define_of_data_blocks_cell` is an error that this fix introduced. Treating equal mutable data as
  unchanged passed it, but the owner's procedures then missed later writes with no error, which is worse. `first_define_misses_reference_to_content`:
  requesting the detachment of data at a first definition had no effect, because the planner excludes unbound variables so that the cell stays readable.
