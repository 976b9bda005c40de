# A literal sentinel lost its identity in a send

- **Found by:** An independent model tester.
- **Symptom:** A task found no element that was `eq?` to the literal that its own procedure returned.
- **Cause:** A send copied the literal that data reached, while the code kept referring to the original.
- **Fix:** A send that has copied a literal lists the constants of the code that it reaches, and repeats the copy with
  those left in place. A large segment that points to one is sent with its literals.
- **Cost:** Such a literal arrives read-only. A send with both literals and closures traverses its code.
- **Limits:** Code that is reached only through two nested frozen values is not searched.
  `literal_sharing_lost_in_nested_frozen_value` is an expected failure. No fix was attempted.
- **Test:** `tests/cases/values/literal_sharing_lost.scm`.
