# A library's `step` bound to libc's

**Found by** a model tester. **Test:** `connectors/library_function_binds_to_obsolete_libc_symbol`.

A variable read as machine code, and a call crashed. [The binding of symbols](native-symbol-binding.md) has the cause and the fix.
