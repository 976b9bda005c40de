# error-task-index was stale for a symbol

- **Found by:** an independent model tester.
- **Symptom:** a later raise of the same symbol got the index of an earlier map, another failing map erased the index, and `await` lost it.
- **Cause:** each process kept one (object . index) pair, which was never cleared or sent.
- **Fix:** a process keeps the last 8. The index travels with a task's error. That of a symbol or number ends when it is raised under other
  handlers than those that it was propagating to. A new raise under exactly those handlers cannot be told from a re-raise, and keeps the
  index.
- **Cost:** one built-in call per handler call.
- **Test:** `tests/cases/tasks/task_index_of_raised_symbol.scm`, `task_index_survives_handlers.scm`.
