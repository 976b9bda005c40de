# A restart replaced a --load program that a drain had moved completely

- **Found by:** a model tester.
- **Symptom:** Its processes lost their state if a server was paused when the last one left.
- **Cause:** That server missed the drain's final report, and its earlier report decided.
- **Fix:** Reports are repeated for servers that return. They carry the sender's time, and the latest on any server decides.
- **Cost:** None. If no reachable server has received the final report, the program is still replaced.
- **Tests:** `tests/cases/catalog/complete_drain_replaces_load_program.py`
