# A killed remote reader consumed a line

- **Found by:** An independent model tester.
- **Symptom:** After Ctrl-C ended a task in `read-line`, the next `read-line` returned the second line.
- **Cause:** The request stayed parked at the port's home after its process had been killed.
- **Fix:** A process that is killed withdraws its parked request (`ProxyHome::withdraw_operation`), as for a cell.
- **Cost:** None.
- **Test:** `tests/cases/output/killed_remote_reader_consumes_input.py`.
