# A cell with a continuation had two contents

- **Found by:** An independent model tester.
- **Symptom:** The storing process read its later writes to a stored vector through the box; other holders did not.
- **Cause:** It read back the whole original of a value with a continuation, which stays writable.
- **Fix:** The record keeps shallow copies of the objects outside the continuations. If one differs, the read returns
  the stored content.
- **Cost:** Such a store and read take time linear in that data. After a modification, the continuation is read back as
  a copy.
- **Test:** `tests/cases/cells/cell_with_continuation_has_two_contents.scm`.
