# Match repeated name in not and or

- **Found by:** an independent model tester.
- **Symptom:** `(x (not x))` never matched.
- **Cause:** The compilers of `not` and `or` started without the earlier variables.
- **Fix:** They compare a repeated name with the enclosing variables, as does a `not` under an ellipsis.
- **Cost:** None.
- **Tests:** tests/cases/language/match_repeated_name_in_not_and_or.scm
