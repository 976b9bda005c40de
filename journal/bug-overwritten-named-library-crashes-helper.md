# Overwriting a named library crashed a helper

**Found by** a model tester. **Test:** `connectors/overwritten_named_library_crashes_helper`.

The helper that looked up the name kept the installed file mapped, and `cp` truncated it. `dlclose` does not unload every C++ library, so that helper now ends with its lookup. Each `foreign-procedure` by name costs one more start of a helper.
