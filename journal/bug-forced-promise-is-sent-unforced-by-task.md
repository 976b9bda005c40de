# Nested tasks recomputed a promise that their job had forced

- **Found by:** An independent model tester.
- **Symptom:** A job and its tasks got different values of one `(delay (random-integer ...))`.
- **Cause:** The value of a read-only promise is in a process-local table, which no send consulted.
- **Fix:** A send, `freeze`, `thaw` or put that copies a read-only promise takes its state from that table. A large capture with such a promise
  is copied instead of referenced.
- **Cost:** That copy, and a scan of the table for each large segment that a send reaches.
- **Limits:** A promise that is shared in place (in a frozen value, a dataset or a cell) is still computed once per process, as documented.
- **Tests:** `forced_promise_is_sent_unforced_by_task` and `forced_promise_keeps_value_in_sends` in `tests/cases/values`.
