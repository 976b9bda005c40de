# `define` missed a cell's content after a migration

- **Found by:** A model developer.
- **Symptom:** The owner's other references to the content kept an old definition, with only a warning.
- **Cause:** Only the segment recorded which environments followed the owner's definitions, and only the compiling node knew their bindings.
- **Fix:** In a process that can migrate and may still redefine them, each binding also lists those copies weakly. The warning is gone.
- **Cost:** One word per binding, and one ephemeron per copy and variable. After a migration, such a `define` examines every cell content that the process refers to.
- **Later fix:** After a migration, a definition of equal mutable data left the cell readable, with a content that was no longer `eq?` to the owner's,
  because only the segment recorded what had been detached. A process that can migrate now also records up to 4,096 such objects, by the id of the
  segment and an offset. The read raises, as it does without a migration. The test is `equal_define_after_migration_breaks_identity`.
- **Tests:** The case `redefinition_misses_content_after_migration`, and `tests/scheme/cluster/bound_copies_test.scm`.
