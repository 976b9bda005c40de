# A `#;` comment made the REPL run the body of a malformed form

- **Found by:** An independent model tester.
- **Symptom:** With piped input, the rest of the body ran at top level, or all later input was skipped.
- **Cause:** The scan that skips a malformed form took the `;` of `#;` for a line comment, and did not count the parentheses of that line. The fix of an earlier bug added that scan.
- **Fix:** The scan passes over `#;`, and shares the test for a line comment with the reader.
- **Cost:** None.
- **Failed attempts:** None.
- **Test:** `tests/cases/language/malformed_form_with_datum_comment_runs_body.py`.
