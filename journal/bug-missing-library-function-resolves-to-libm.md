# A missing function resolved to libm's

**Found by** a model tester. **Test:** `connectors/missing_library_function_resolves_to_libm`.

A C++ `gamma` without `extern "C"` gave 359.13 and no error. [The binding of symbols](native-symbol-binding.md) has the cause and the fix.
