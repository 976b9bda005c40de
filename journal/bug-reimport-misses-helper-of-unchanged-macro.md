# A new import missed the helper of an unchanged macro

- **Found by:** A model tester.
- **Symptom:** An existing expansion kept the old helper if another macro that named it was changed or removed, or if the helper became exported or imported.
- **Cause:** A helper followed only if it was still private and all the macros that named it were unchanged.
- **Fix:** It follows the new meaning of its name if one of those macros is unchanged.
- **Cost:** Old expansions of a changed macro that shares the helper also use the new one, as after a `define`.
- **Tests:** The case `reimport_misses_helper_of_unchanged_macro`.
