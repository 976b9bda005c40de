# Jupyter replaced a crashed session silently

**Found by** a model tester. **Test:** `connectors/jupyter_replaces_crashed_session_silently`.

The next cell ran without the notebook's definitions, so a built-in stood in for one. The kernel restarted any process that was not running, and nobody read the old one's notice. Now that notice is every reply until a cell has shown it.
