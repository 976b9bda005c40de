# Redefining a callee replaced its caller's literals

- **Found by:** An independent model tester.
- **Symptom:** A quoted sentinel was no longer `eq?` to an earlier result. Version 0.2.0 kept it.
- **Cause:** The caller is compiled again when the reads or exits of a callee change, which froze new literals.
- **Fix:** Code that replaces other code takes its equal literals, in order.
- **Cost:** A comparison per literal.
- **Test:** The case `callee_redefinition_changes_literal_identity`.
