# An oversized remote update failed the others in its batch

- **Found by:** An independent model tester.
- **Symptom:** Small `box-update!` calls raised a limit error because another process captured more than the home's
  `--max-memory`.
- **Cause:** The home refuses a request as a whole, and every waiter got that refusal.
- **Fix:** A refused request has not been applied, so its updates are sent again, one per request.
- **Cost:** Those round trips.
- **Test:** The case `oversized_update_fails_other_updates` in `tests/cases`.
