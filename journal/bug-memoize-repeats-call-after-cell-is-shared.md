# Memoize repeats call after cell is shared

- **Found by:** an independent model tester.
- **Symptom:** this does not hold: `memoize` calls its procedure once for an unmodified argument, also if a box that holds the
  argument is sent between two calls. In the control, the box holds a copy.
- **Cause:** Not confirmed.
- **Fix:** none yet.
- **Test:** `tests/cases/language/memoize_repeats_call_after_cell_is_shared.scm`, an expected failure.
