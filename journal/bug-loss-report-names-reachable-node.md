# A loss report names a reachable node

- **Found by:** A tester, which is a model, in a recorded history.
- **Symptom:** After a lost message and a migration of its target, the next `send` named the target's new node as down.
- **Cause:** The error used the current route, and not the node that was recorded with the loss.
- **Fix:** It uses the recorded node.
- **Cost:** None.
- **Failed attempts:** None.
- **Test:** `loss_report_names_reachable_node`.
