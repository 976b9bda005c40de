# Supervisor restarts finished child

- **Found by:** an independent model tester.
- **Symptom:** `one-for-all` and `rest-for-one` restarted a child that exited with `normal` while a sibling failed.
- **Cause:** `stop-child!` ignored the exit reason.
- **Fix:** It marks such a child, and `start-child!` skips it.
- **Cost:** None.
- **Tests:** tests/cases/messages/supervisor_restarts_finished_child.py
- **Failed attempt:** returning the unfinished children from `stop-children!` would change the calls in `%run-supervisor`, whose frame
  layout is pinned.
