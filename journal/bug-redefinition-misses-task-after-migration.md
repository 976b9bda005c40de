# After a migration, a task used an old definition in its caller's own cell

- **Found by:** A model tester.
- **Symptom:** The caller's own read raised, but its tasks and messages returned the old value.
- **Cause:** The cell had become a proxy. The checks of proxies skipped a first content, which usually belongs to another process, and every variable.
- **Fix:** A process that has migrated gives its tasks the replaced definitions that it had stored in cells, for the first content of any remote cell and for
  any remote variable. Its own reads use the same set. For a message or `spawn`, the home of a box also checks a first content that the sender has shared.
- **Cost:** After a migration and a redefinition, each send searches the segments that reach a proxy.
- **Later fix:** A message or `spawn` still delivered the old procedure in a shared variable. After a migration, the first one per redefinition that reaches a variable
  of some node now asks that node about all variables that the top level reaches. The node checks those that the sender has shared. That costs one round trip of at most 1 s.
- **Tests:** The cases `redefinition_misses_task_after_migration` and `redefinition_misses_sends_after_migration`.
