# A task had two copies of an object that it captured and inherited

- **Found by:** A model tester, as a lead.
- **Symptom:** `memq` of a parameter's value in a captured list missed in a task or job, and matched in a spawned process.
- **Cause:** The procedure was frozen, and the bindings were copied separately.
- **Fix:** If a program's binding holds an object, one traversal of both finds where the bindings enter the capture. Those objects are frozen with the procedure, and the rest of the bindings stays a private copy.
  Freezing whole bindings was simpler, but a task may write to one, as to a generator.
- **Cost:** An `async` that captures 900 private rows took 70-115 µs. It takes 90-150 µs with an unrelated list in a binding, and 260-410 µs with one of the rows. Captures of 3 and of 100,000 rows do not differ beyond the noise (three alternating runs, on a loaded machine).
- **Test:** `tests/scheme/cluster/task_bindings_test.scm`.
