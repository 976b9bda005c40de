# A dependency's `gamma` bound to libm's

**Found by** a model tester. **Test:** `connectors/library_call_of_dependency_binds_to_libm`.

A price was 359.13 instead of 0.02. [The binding of symbols](native-symbol-binding.md) has the cause and the fix.
