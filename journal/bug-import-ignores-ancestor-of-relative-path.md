# `import` ignored the ancestors above a relative path

- **Found by:** A model tester.
- **Symptom:** `alate run main.scm` did not find `../desk/rates.sld`.
- **Cause:** The search visited only the components of the path as it was typed.
- **Fix:** It then tries up to 32 further ancestors, by relative paths, so that the bundle of a job has the same names.
- **Cost:** None.
- **Test:** `tests/cases/language/import_ignores_ancestor_of_relative_path.py`.
