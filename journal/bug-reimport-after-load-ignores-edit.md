# An import ignored edits after a `load` of the library

- **Found by:** An independent model tester.
- **Symptom:** After `(load "desk/rates.sld")`, every later import kept the old code.
- **Cause:** Only an import recorded the hashes of the sources, and a library without them counted as current.
- **Fix:** A `define-library` records them too, if it is in the file that an import would load.
- **Cost:** That file is read twice.
- **Test:** `tests/cases/language/reimport_after_load_ignores_edit.py`.
