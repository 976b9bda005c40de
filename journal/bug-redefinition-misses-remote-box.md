# `define` missed a procedure in a box on another node

- **Found by:** Model testers.
- **Symptom:** A map called the old procedure through the box. A read at the REPL missed redefined data if a task had stored the procedure.
- **Cause:** A send cannot read a remote cell. A read checked only definitions that the process had stored itself, and attributed any difference
  in sent data to writes.
- **Fix:** The process keeps fingerprints of the last 2,048 or more replaced values. A task gets them with each remote box that it reaches, and checks
  its first read. Any other send raises if the process's own last store is outdated. A written box counts as the process's own if a top-level
  variable reaches it other than through another process's closure, so a stateful closure that a task returns keeps working.
- **Cost:** After such a definition, the first use of a box that another process shared searches the heap once. A process with a top level traverses
  each value that it stores in a remote cell once more. A task's payload has an optional field.
- **Limits:** A fingerprint covers about 1,000 elements
  of a list or vector, and misses data that was written between a task's store and the `define`.
- **Tests:** The cases `redefinition_misses_sent_remote_box` and `redefinition_misses_sent_mutable_data`, and
  `tests/scheme/cluster/outdated_procedures_test.scm`. Messages and spawns were [fixed later](bug-redefinition-misses-spawn-with-remote-box.md).
