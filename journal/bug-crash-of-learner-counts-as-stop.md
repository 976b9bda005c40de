# A crashed or undrained learner counted as stopped or drained

- **Found by:** a model tester.
- **Symptom:** With two machines, puts returned while the learner was cut off, and a recovery there lacked them. Before the partition,
  its only node had crashed, or its last undrained node had crashed, or `alate undrain` had just returned.
- **Cause:** The voter inferred the operator's intent from the learner's state. A router exits cleanly after its last node has crashed,
  and a store is draining whenever its connected nodes are. `alate undrain` did not wait for the voter.
- **Fix:** A supervisor states `is_inactive` itself: after a stop signal, or when its last active node begins a drain. Only that, or a
  refused connection, exempts it from the second copy. `alate undrain` waits until the other stores' records have lost the flag.
- **Cost:** A field in the supervisor's status and in the catalog status. Puts raise node-down if the learner is powered off after a
  crash, until it returns or is decommissioned. With two machines, `alate undrain` of the learner fails while the voter is unreachable.
- **Failed attempts:** None.
- **Tests:** `put_after_learner_router_exit_is_lost.py`, `put_after_partial_drain_is_lost.py` and `put_after_undrain_is_lost.py` in
  `tests/cases/catalog`.
