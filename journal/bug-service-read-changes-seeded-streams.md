# `service-sum` shifted the random streams of later tasks

- **Found by:** A model tester.
- **Symptom:** A seeded program that called `service-sum` or `service->alist` returned another result after a drain.
- **Cause:** They start one task per owner of a shard, and again at each retry. Each advanced the caller's child seed and lineage.
- **Fix:** Each call counts as exactly one child, as it did with one owner. Its tasks can neither draw from the default source nor print, so their
  lineage does not matter. No other procedure of `lib/` starts a number of tasks that depends on placement.
- **Failed attempt:** The first fix changed the frames of `%map-shard-parts`, to which stored continuations refer. `LibraryFrames` caught that, and the count moved to a wrapper.
- **Cost:** A seeded program with several owners, or an empty service, gets other numbers than before.
- **Test:** The case `service_read_changes_seeded_streams`.
