# A task's capture merged a structure with its returned copy

- **Found by:** A model tester, with `node_bound_value_fuzzer` (seed 920346). 0.2.0 has the bug too.
- **Symptom:** A task returned a structure of 32 to 64 KB that it had captured. In a second task, the original and that copy were `eq?`. If it
  returned both, a write to one changed the other.
- **Cause:** The copy is a copy-on-write instance of a part of the first capture. The second capture reused that part for the original, and
  also rebound the copy to it.
- **Fix:** A receipt is not rebound to a part of the same capture.
- **Cost:** One more instance of the part, and one scan of a split capture that refers to a large segment.
- **Test:** The case `task_aliases_original_and_returned_copy`.
