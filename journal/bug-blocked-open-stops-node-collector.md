# Opening a named pipe stopped the node collector

- **Found by:** An independent model tester.
- **Symptom:** One process opened a pipe that had no reader, and another user's tasks then ran out of memory.
- **Cause:** `fopen` blocked inside a built-in call, and could not be killed.
- **Fix:** The open does not block, and the process retries every 20 ms while suspended.
- **Cost:** None.
- **Test:** `tests/cases/output/blocked_open_stops_node_collector.py`.
