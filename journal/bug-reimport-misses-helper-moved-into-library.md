# A reimport misses a helper that moved into the macro's library (open)

- **Found by:** A model.
- **Symptom:** An existing procedure keeps calling the imported helper that an unchanged macro names, after the macro's library has got its own definition.
- **Cause:** `record_macros` records only the library's own variables. The old expansion names the other library's variable, which must keep its value for its other users.
- **Fix:** None was coded. The expansions would need a variable of their own.
- **Test:** The expected failure `reimport_misses_helper_moved_into_library`.
