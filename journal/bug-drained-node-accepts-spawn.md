# A process spawned on a drained node died with it

- **Found by:** An independent model tester, as a lead; a model developer reproduced it.
- **Symptom:** Daemons that were spawned on a node after its drain had succeeded were lost when it was switched off.
- **Cause:** The drain moved late processes up to 250 ms after their start.
- **Fix:** The spawning node sends such a process to another server, as if the drain had moved it before its first
  instruction.
- **Cost:** A short process no longer runs on the draining node that it names. A pinned task does.
- **Test:** `tests/cases/migration/drained_node_accepts_spawn.py`.
