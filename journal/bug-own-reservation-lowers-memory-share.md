# A share's own reservation lowered its limit

- **Found by:** The control of the case `stale_cached_read_stops_processes`, which failed in 2 of 6 runs.
- **Symptom:** The only client of a node filled 93% of its share quickly, and three of its processes exited with `memory-limit`. Its limit was 60 to 62 MB in place of 67.
- **Cause:** A share reserves half of its use on top, at each periodic update, and the limits count all unused reservations as taken. So its own
  counted against it, and twice if it had grown into it since the update. The first guess, a rollback that came too late, was wrong: no process speculated.
- **Fix:** A share's limit omits its own part of the reservations.
- **Test:** `MemoryShareTest.OwnReservationDoesNotLowerLimit`.
