# One source had two hashes, in a file and at the REPL

- **Found by:** A model tester. It was a regression of cf614bb6, and was never released.
- **Symptom:** A put of `(lambda (procedure source) (procedure (unbox source)))` from a file could not be repeated from a fresh REPL.
- **Cause:** An input of one form that read a cell instrumented its calls of procedure values, and a file did not. The hash covers that code.
- **Fix:** The commit is undone. The same rule in files would change the digests of stored procedures.
- **Cost:** `lost_update_through_later_repl_setter` is an expected failure.
- **Test:** `repl_and_file_compile_different_procedure`.
