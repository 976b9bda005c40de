# A cell with a continuation had two contents

- **Found by:** An independent model tester.
- **Symptom:** The storing process read its later writes to a stored vector through the box; other holders did not.
- **Cause:** It read back the whole original of a value with a continuation, which stays writable.
- **Fix:** A read always returns the stored content; see bug-write-to-content-with-continuation-is-lost.md.
- **Failed attempt:** Comparing the original with shallow copies at each read still exposed a writable content.
- **Test:** `tests/cases/cells/cell_with_continuation_has_two_contents.scm`.
