# SIGTERM to a router made a crash count as a drain

- **Found by:** a model tester.
- **Symptom:** With two machines, a put in a partition was confirmed on one disk, and lost with it.
- **Cause:** A drained node took the stop of its router for a drain of the whole store, and reported that to the next router.
- **Fix:** The gateway's status has a flag for the drain alone, and nodes report only that.
- **Cost:** One more byte in the status of a drained store.
- **Test:** `tests/cases/catalog/router_sigterm_turns_crash_into_drain.py`
