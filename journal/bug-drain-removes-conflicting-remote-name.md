# A drain removes a name that it reports as staying (open)

- **Found by:** a model tester. 0.2.0 has it too.
- **Symptom:** The drain prints "the name prices stays on a0", but `whereis` there returns `#f`. The name's process is on another node.
- **Cause:** A helper daemon keeps each name of a remote process. The drain migrates the helper, and `discard_migrated_process` runs its
  exit handler, which unregisters the names.
- **Coded and undone:** That handler in `keep_remote_names` called `add_departed_process` in place of `unregister_process`. The case passed.
  But in a variant whose process then exits, `whereis` still returned its pid 4 s later, because nothing on the drained node monitors it.
- **Not tried:** a monitor that belongs to the node and not to a process.
- **Test:** `tests/cases/migration/drain_removes_conflicting_remote_name.py`, an expected failure.
