# An update was lost if the value was an argument of a setter or a sender

- **Found by:** A model tester.
- **Symptom:** `(set-total! (+ old 1))` overwrote a concurrent update after a second read. So did the receiver of `(send-to-parent (unbox total))`.
- **Cause:** Both analyses stopped at parameters.
- **Fix:** Each named procedure has a summary of the parameters that it stores or sends. A caller puts the reads of those arguments in a
  process-local entry, which the callee takes at its entry. Calls in tail position stay tail calls.
- **Cost:** A setter of an unshared cell takes about 1.5 ns more per call, and a call that passes reads about 90 ns.
  A call of a setter now raises wherever the same store at the call would.
- **Rejected:** Checking the argument of a setter that reads the cell itself. The atomic `(set! cache (alist-cons key value cache))` would raise
  whenever the computation of `value` had consulted the cache. A procedure that is passed as a value has no summary, so only the last read is checked.
- **Test:** The cases `lost_update_through_setter_after_second_read` and `lost_update_through_message_from_parameter`, and
  `tests/scheme/cluster/argument_reads_test.scm`.
