# Which definition a native library's name means

**Problem.** `dlopen` resolves a name in the libraries that are already loaded first, and a helper has libc and libm. Pricers use their names. An earlier fix protected a library's own
symbols if `dlsym` found a conflict. A model tester then got three more silent wrong prices:

| Case | Result | Cause |
| --- | --- | --- |
| `library_function_binds_to_obsolete_libc_symbol` | `double step = 1` read as machine code | `dlsym` skips hidden versions, but the loader binds to them. |
| `library_call_of_dependency_binds_to_libm` | 359.13 for 0.02 | Only the library's own definitions were protected. |
| `missing_library_function_resolves_to_libm` | 359.13, and no error | `dlsym` on a handle also searches libm. |

**Rule.** A name means the first definition in the library and its dependencies, as in a program that is linked with it. Only the executable's allocator wins.

| Option | Why not |
| --- | --- |
| `RTLD_DEEPBIND` | The library would use glibc's `free` on what glibc allocates with the executable's jemalloc. Redirecting glibc's symbols cures that, but not for a library that is linked with an allocator of its own. |
| `dlmopen` in a new namespace | The right order by construction, but a library that was built without `-lm` would no longer load, and `dlopen` with `RTLD_GLOBAL` fails there. |
| `LD_PRELOAD` in a new helper | Its dependencies still come after libm. |
| Raise for a conflict | The program is correct, and the same scan can repair it. |

None of those was built; the objections are from the loader's documented behavior.

**Fix.** Before the load, every defined symbol that the executable lacks becomes protected, with no search for conflicts. After it, each unversioned reference of every new object that points into a
system library is looked up again in the library's own scope. A function that is found only in a system library is "no such symbol".

**Left.** A dependency's constructors run before that second step. The manual says so.

**Cost.** One pass over the relocations per helper, and nothing per call.

A model tester of this change found that the search from the library alone reaches libm before a dependency's dependency (`library_call_of_indirect_dependency_binds_to_libm`).
Each new object is now searched in turn.
