# A `max` of three numbers was compiled without end

- **Found by:** a model tester.
- **Symptom:** Inside `gradient`, 1,000 calls of `(max 0.0 a b)` took 4 s and 1.6 GB of native code.
- **Cause:** The first step of the fold gave its result no sample. The second asked for one, with a stub that retries the instruction. That counted an attempt only if no code preceded it in the fragment.
- **Fix:** A retry counts if the fragment began at the same instruction, since it cannot learn more. It also keeps the dispatch depth, so no intrinsic can loop. `min` and `max` now compute a sample, and stay inline: 0.01 s and 52 KB.
- **Test:** `tests/cases/language/gradient_of_three_way_max_recompiles_forever.scm`, and `tests/integration/test_batch_derivatives.py`
