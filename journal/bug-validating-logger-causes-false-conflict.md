# A logger that can raise caused a false conflict

- **Found by:** A model's review of the fix for [raising statements](bug-lost-update-through-omitted-statement.md), which caused it.
- **Symptom:** Tasks could not overwrite a status variable that such a logger had printed while the list of their map was made.
- **Cause:** The call of the logger is no longer omitted, and its final `format` counted as its result.
- **Fix:** A call that only prints is omitted in any position.
- **Cost:** None.
- **Failed attempts:** None.
- **Test:** The case `validating_logger_causes_false_conflict`.
