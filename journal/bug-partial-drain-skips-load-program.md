# A restart adopted a --load program that a drain had moved only in part

- **Found by:** a model tester.
- **Symptom:** A service that could not move before SIGTERM ended the drain was missing after every later restart.
- **Cause:** Any moved process made the run adoptable.
- **Fix:** A draining node tells the other servers whether it still has processes of its program. If the last report says so, the next start
  replaces the run.
- **Cost:** The moved processes of such a run lose their state. Each drain of a node with such processes sends two requests to every server.
- **Later:** A replacement [also kills the processes on other nodes](bug-load-replacement-keeps-remote-workers.md).
- **Test:** `tests/cases/catalog/partial_drain_skips_load_program.py`
