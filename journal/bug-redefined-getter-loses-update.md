# A getter that was redefined after its caller lost an update

- **Found by:** An independent model tester.
- **Symptom:** At the REPL, a store that depended on a redefined getter overwrote an update, if the read preceded the cell's first
  send.
- **Cause:** Such reads were known only from the source, as of the caller's compilation.
- **Fix:** The cell records that it was read. See [the last-read rule](bug-known-lost-update-through-indirect-read.md), also for
  the cost.
- **Test:** The case `redefined_getter_loses_update` in `tests/cases`.
