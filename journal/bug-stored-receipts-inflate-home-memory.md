# Stores of large receipts sometimes inflate the memory of the cell's home

- **Found by:** A CI run, as an intermittent failure of the case that guards against [an undone change](bug-receipt-copies-exceed-share-of-smaller-server.md).
- **Symptom:** The home, with `--max-memory=4G`, peaks at 88 to 825 MB. It exceeded the case's 600 MB in 1 of 100 concurrent runs and in 3 of 20 serial ones. The undone change took 1.5 GB.
- **Cause:** Not established. Presumably the sender makes new copies whenever its collector has freed earlier ones, and the home frees its own later.
- **Failed attempt:** The collector's idle poll interval was 200 ms in place of 1 s. The distribution hardly changed, because a large allocation already wakes that thread. It was undone.
- **Test:** `stored_receipts_inflate_home_memory` is unchanged, and is now an expected failure that usually passes. `receipt_copies_exceed_share_of_smaller_server` still guards against the undone change.

What is open above has since been closed: see [identity](identity.md).
