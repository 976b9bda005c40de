# The reservation for an arrival omitted segments

- **Found by:** An independent model tester.
- **Symptom:** A daemon with a 40 MB frozen vector was moved to a node that had no room for it, and was killed there.
- **Cause:** `reserve_memory` counted only private memory.
- **Fix:** It adds the code and segments that the snapshot reaches and that no share pays for yet, and charges them at
  once, so processes that share one count it once.
- **Cost:** None.
- **Test:** `tests/cases/migration/drain_ignores_size_of_frozen_values.py`.
