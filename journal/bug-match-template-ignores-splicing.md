# Match template ignores splicing

- **Found by:** an independent model tester.
- **Symptom:** A template pattern with `,@` never matched.
- **Cause:** `unquote-splicing` was taken for a literal symbol.
- **Fix:** At the end of a list it matches the rest; elsewhere it is a syntax error.
- **Cost:** None.
- **Tests:** tests/cases/language/match_template_ignores_splicing.scm
