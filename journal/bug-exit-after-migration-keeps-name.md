# The name of a migrated process outlived the report of its exit

- **Found by:** a model tester.
- **Symptom:** A process that replaced a killed one sometimes got "the name is already registered".
- **Cause:** A name stays on the former node, whose notice of the exit can arrive after the watcher's.
- **Fix:** A `down` or exit signal frees the name on the node that receives it. `register!` asks the holder's node before it raises.
- **Cost:** A round trip when the holder is on another node.
- **Test:** `tests/cases/migration/exit_after_migration_keeps_name.py`
