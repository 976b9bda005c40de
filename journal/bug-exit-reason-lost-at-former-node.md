# A monitor depended on its holder's former node

- **Found by:** An independent model tester.
- **Symptom:** A watcher migrated, its former node was paused, and a `normal` exit was reported as `node-down`.
- **Cause:** The target's node did not know the new route, and a `down` that is lost on the way is resent without its
  reason.
- **Fix:** A commit sends the route to the nodes of the targets of the process's monitors and calls.
  A watcher that has migrated also sends its route to each node to which its target moves
  (`exit_reason_lost_after_both_migrate.py`). That node discards a route that it has not used for 2 to 4 minutes, and the
  former node then matters again.
- **Cost:** One frame per such node and migration.
- **Test:** `tests/cases/migration/exit_reason_lost_at_former_node.py`.
