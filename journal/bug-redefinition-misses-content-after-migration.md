# `define` missed a cell's content after a migration

- **Found by:** A model developer.
- **Symptom:** The owner's other references to the content kept an old definition, with only a warning.
- **Cause:** Only the segment recorded which environments followed the owner's definitions, and only the compiling node knew their bindings.
- **Fix:** In a process that can migrate and may still redefine them, each binding also lists those copies weakly. The warning is gone.
- **Cost:** One word per binding, and one ephemeron per copy and variable. After a migration, such a `define` examines every cell content that the process refers to.
- **Limits:** After a migration, a definition of equal mutable data leaves the cell readable, but its content is no longer `eq?` to the owner's.
- **Tests:** The case `redefinition_misses_content_after_migration`, and `tests/scheme/cluster/bound_copies_test.scm`.
