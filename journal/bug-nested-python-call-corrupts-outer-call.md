# A nested Python call corrupted the outer one

**Found by** a model tester. **Test:** `connectors/nested_python_call_corrupts_outer_call`.

A signal handler or finalizer reentered the session's `RLock`, and both calls used one buffer. The nested call now raises `alate.Error`; it cannot wait for a call of its own thread.
