# `memoize` returns a stale result for a reloaded procedure argument

- **Found by:** A model tester.
- **Symptom:** After a file changed `rate` and defined `price-bond` again, `(run-model price-bond 100)` returned the result for the old rate.
- **Cause:** The stored argument follows the `define`, so it is `equal?` to the new procedure. Its fingerprint counts an environment by identity, and so did not change.
- **Fix:** A process that has stored such an argument numbers its redefinitions, and the fingerprint has the count. If the count has changed, a hit searches the argument's environments for a variable that has been redefined since. A definition with an interchangeable value does not count.
- **Cost:** After a redefinition, the first hit traverses what each such environment reaches, including data.
- **Tests:** `memoize_stale_after_procedure_argument_reload`, `memoize_follows_only_reached_redefinitions`.
