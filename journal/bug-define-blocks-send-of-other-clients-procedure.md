# A `define` made messages and spawns raise for another client's procedure

- **Found by:** A model tester of [an earlier fix](bug-redefinition-misses-spawn-with-remote-box.md), which caused it.
- **Symptom:** Two clients had `(define rate 1)`. One stored a procedure in a server's box. After the other redefined its own `rate`, its messages with that box raised.
- **Cause:** The home of the box compared only the name and the value of the variable.
- **Fix:** The home also returns each code that uses the variable. The sender ignores code from another namespace, as its own read of the box does.
- **Cost:** The reply carries that code, if the sender lacks it.
- **Test:** `define_blocks_send_of_other_clients_procedure`.
- **Still open:** A task's read raises in this way, as it did before (`define_blocks_task_with_other_clients_procedure`). The task has only the fingerprints,
  and would need the hashes of all code of its caller, or a request to it. No fix was attempted. Code is identified by its hash, so a send cannot tell the
  clients apart if both have sent identical code, nor can a process that has migrated.
