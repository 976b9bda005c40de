# A checkpoint that was refused exceeded --max-memory

- **Found by:** a model tester.
- **Symptom:** A job of 260 MB on a node of 600 MB caused a peak of 1,060 MB.
- **Cause:** The process was encoded before its memory was checked.
- **Fix:** The size of its heap is checked first, and again after a collection.
- **Test:** `refused_checkpoint_exceeds_max_memory`
