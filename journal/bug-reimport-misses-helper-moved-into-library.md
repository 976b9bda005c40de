# A reimport misses a helper that moved into the macro's library

- **Found by:** A model.
- **Symptom:** An existing procedure keeps calling the imported helper that an unchanged macro names, after the macro's library has got its own definition.
- **Cause:** `record_macros` records only the library's own variables. The old expansion names the other library's variable, which must keep its value for its other users.
- **Fix:** `record_moved_variables` looks each such name up in the scope of the previous version. A form of the program that uses the old helper is expanded again,
  and replaced only if it then names the new one. The new variable has the old value until its definition runs; without that, a procedure raised
  for an unbound variable after a caught failure of the import.
- **Cost:** The import that moves the helper expands its users once or twice. As after any import of a new variable, a replaced form also gets the latest version of its other macros.
- **Failed attempt:** The forms of libraries are not kept, so the library was added to `incompatible_libraries`, which loads its importers again. They used
  the new helper, but their bodies ran again: a counter in one went from 2 back to 0. It was undone.
- **Still open:** So a procedure of another library keeps the old helper until that library is imported again.
- **Tests:** `reimport_misses_helper_moved_into_library`, `reimport_moves_macro_helper`; `reimport_misses_moved_helper_in_importer` is an expected failure.
