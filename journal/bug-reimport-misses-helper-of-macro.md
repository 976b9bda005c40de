# A new import kept the old helper of a macro

- **Found by:** A model tester gave the lead, and a model developer reproduced it.
- **Symptom:** After a library had changed, a procedure that used its macro called the old private helper and updated the old private counter.
- **Cause:** Only exported variables became aliases of their new versions.
- **Fix:** So does each private variable that the templates of the exported macros name, also through other macros.
- **Cost:** An old expansion raises if the helper's parameters have changed, as after a `define`.
- **Limits:** An existing expansion keeps the old template.
- **Test:** The case `reimport_misses_helper_of_macro`.
