# A `define` blocks another client's procedure with identical code

- **Found by:** A model tester of [an earlier fix](bug-redefinition-misses-procedure-of-freed-code.md), which caused it for code that has been freed.
- **Symptom:** Two clients loaded one file. After the first redefined `rate`, its read of a box raised for the procedure that the second had stored.
- **Cause:** Code is identified by its hash, which is the same for both clients. The earlier fix remembers that hash after the code is freed.
- **Still open:** The earlier fix stays, because it replaces a wrong answer with no error. A sent procedure would have to carry the identity of its namespace,
  which changes the wire format. That was not attempted.
- **Test:** `freed_code_blocks_other_clients_procedure`, an expected failure.
