# Closed stdin port discards forms

- **Found by:** an independent model tester.
- **Symptom:** Closing the current input port discarded the forms that followed.
- **Cause:** `close` cleared the buffer that the REPL takes back.
- **Fix:** Standard input keeps it.
- **Cost:** None.
- **Tests:** tests/cases/language/closed_stdin_port_discards_forms.py
