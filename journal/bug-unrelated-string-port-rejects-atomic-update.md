# An unrelated string port made an atomic update raise

- **Found by:** A model tester.
- **Symptom:** `(set! total (+ total (compute-size item)))` raised in a `parallel-map`, if the callee tested `total` to print a warning, and formatted other data with a string port.
- **Cause:** Once any omitted statement wrote to a port whose text could be taken, the reads of all omitted statements counted.
- **Fix:** A statement that writes to no such port and calls no top-level procedure stays omitted. One that calls a logging procedure still counts in that situation, because the callee may be redefined.
- **Test:** The case `unrelated_string_port_rejects_atomic_update`.
