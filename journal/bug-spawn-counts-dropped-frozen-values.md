# `spawn` raised a limit error for values that were garbage

- **Found by:** CI, in which `remote_update_retains_replaced_stored_batch` failed once in four runs. It also failed in 1 of 6 runs by hand.
- **Symptom:** "111 MB are frozen or sent values", in a program that holds about 22 MB.
- **Wrong guesses:** that a content had been moved instead of split, and that the home's pins kept the batches.
- **Cause:** The error came at step 44, with exactly 44 batches counted. The node collector's first cycle starts after a second, and counts what garbage in
  a heap refers to. Above 90% of the share, a review collects and counts again. Between 80% and 90%, `spawn` raised on the old count. So the
  failure needed the first cycle to fall between steps 44 and 50.
- **Fix:** Before `spawn`, `async`, `register!` or `group-join!` raises, the share's heaps are collected and the census is repeated, if the last one found over
  an eighth of the share. That is limited to once a second, unless the share has grown.
- **Test:** `spawn_counts_dropped_frozen_values` failed in every run before. The first case is unchanged, and passed 50 of 50 runs.
