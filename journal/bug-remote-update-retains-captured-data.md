# A cell kept the whole capture of a remote update alive

- **Found by:** An independent model tester.
- **Symptom:** Storing 600 labels exceeded the memory share, because each procedure also captured 800 KB.
- **Cause:** A content pointed into the read-only segment of a task's capture, which is freed only as a whole.
- **Fix:** The result of the update copies a small part of its capture, as a send does.
- **Cost:** That copy.
- **Test:** `tests/cases/cells/remote_update_retains_captured_data.py`.
