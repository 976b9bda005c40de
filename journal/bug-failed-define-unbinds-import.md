# Failed define unbinds import

- **Found by:** an independent model tester.
- **Symptom:** A `define` of an imported name whose value raised left the name unbound.
- **Cause:** The new variable had an initial value only if it replaced a built-in.
- **Fix:** It first shares the imported variable's value or cell.
- **Cost:** Two more top-level forms for such a definition.
- **Tests:** tests/cases/language/failed_define_unbinds_import.py
