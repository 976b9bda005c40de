# A replaced --load program kept its workers on other nodes

- **Found by:** a model tester.
- **Symptom:** After a rolling restart with an edited file, a group had workers of both versions, and callers got answers from the old code.
- **Cause:** A replacement killed only the processes that a drain of the program's own node had moved.
- **Fix:** It kills every process of that node's earlier runs, and a process of another text starts a replacement although nothing has moved.
  A stop request that arrives after the new run has started spares unmoved processes of the same text, which may be the new run's.
- **Cost:** Those workers lose the state that 0.2.0 kept.
- **Not changed:** With the same text and no moved process, as after a crash, the program runs again beside its remote workers.
  They have the current code, and a crash of one node should not lose the state on others.
- **Test:** `tests/cases/catalog/load_replacement_keeps_remote_workers.py`, `tests/integration/test_startup_program.py`
