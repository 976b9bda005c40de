# A new router forgot that its machine was drained

- **Found by:** a model tester.
- **Symptom:** With two machines, puts raised after the drained learner was powered off.
- **Cause:** Only the transition of an active node set `is_drained_`, and a new router saw none.
- **Fix:** A draining node reports `NodePhase::kStoreDrained` if its last status said so. A router accepts that until it sees an active node.
- **Cost:** A new value in the message `kNodeState`.
- **Test:** `tests/cases/catalog/router_restart_forgets_drain.py`
