# A short pause in a split made spawns raise node-down

- **Found by:** an independent model tester.
- **Symptom:** The servers suspected a machine that the client reached. That machine paused for 2 s, and the
  client took its nodes for down.
- **Cause:** A client waits the whole failure timeout only if a suspect has answered it recently, and it had
  no traffic with that machine.
- **Fix:** A client watches one server on each of up to 16 machines. Always waiting the whole timeout would
  keep a crashed node in `(nodes)` for 7 s. Beyond 16 machines the others are as before.
- **Cost:** One heartbeat per client and machine every 750 ms.
- **Test:** `tests/cases/catalog/known_spawn_fails_in_split.py`
