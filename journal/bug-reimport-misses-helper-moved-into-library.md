# A reimport misses a helper that moved into the macro's library

- **Found by:** A model.
- **Symptom:** An existing procedure keeps calling the imported helper that an unchanged macro names, after the macro's library has got its own definition.
- **Cause:** `record_macros` records only the library's own variables. The old expansion names the other library's variable, which must keep its value for its other users.
- **Failed attempt:** Each such name was looked up in the scope of the previous version, and a form that used the old helper was expanded again and replaced if it then named the new one.
  The case passed. A model tester then showed a segmentation fault for a direct user of the old helper, a lost update, an unbound variable after a failed import,
  and a quadratic cost. It was undone. `moved_helper_crashes_direct_user`, `moved_helper_makes_checked_store_atomic`, `failed_import_of_moved_helper_breaks_procedure`
  and `moved_helpers_exhaust_expansion_limit` guard against these. Loading the library's importers again reset their state, and was undone too.
- **Fix:** A library has a *forwarder*, an alias, for each imported variable that its macros name. A new version redefines it like any of its own variables, with no second expansion.
  Only the code generator uses it. Putting it in the expression would have hidden the helper's summaries from the checks for lost updates in every program, to serve a reimport.
  An assignment does not go through it, so the forwarder of a variable that an importer assigns, which R7RS forbids, never moves. A built-in has none, because it would lose inlining.
- **Test:** `reimport_misses_helper_moved_into_library`, and `test_unchanged_macro_follows_its_helper_wherever_that_is_defined`.
