# Nested quasiquote in tail

- **Found by:** an independent model tester.
- **Symptom:** An unquote inside a quasiquote in the tail of a pair was evaluated.
- **Cause:** Only `unquote` was recognized in a tail.
- **Fix:** So are `quasiquote`, and `unquote-splicing` at a deeper level.
- **Cost:** None.
- **Tests:** tests/cases/language/nested_quasiquote_in_tail.scm
