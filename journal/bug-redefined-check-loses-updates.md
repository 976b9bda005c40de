# A check that was defined after its caller did not guard a store

- **Found by:** An independent model tester.
- **Symptom:** At the REPL, 20 of 20 tasks reserved one block.
- **Cause:** The caller was compiled with the callee's summary of exits at that time, and never again.
- **Fix:** A computed store is checked against the last read. See [the last-read
  rule](bug-known-lost-update-through-indirect-read.md), also for the cost. A literal is exempt from that rule, so a definition
  that changes a summary also recompiles the earlier forms that store a literal and can reach it.
- **Test:** The cases `redefined_check_loses_updates` and `redefined_check_guards_literal`.
