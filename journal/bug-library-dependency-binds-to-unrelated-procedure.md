# Libraries shared one helper's namespace

**Found by** a model tester. **Test:** `connectors/library_dependency_binds_to_unrelated_procedure`.

A pricer's dependency bound to an unrelated build with the same SONAME. `rebuilt_library_uses_constants_of_old_build` (merged C++ statics) and `library_name_resolves_to_descriptor_of_helper` had the same cause. All three were found at 22b6b8a9, and pass since a helper serves one library, by its hash.
