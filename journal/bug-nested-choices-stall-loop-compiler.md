# Nested choices stalled the loop compiler

- **Found by:** a model developer, with a model tester's generator of random loops: 2 of about 15,000.
- **Symptom:** With `ALATE_LOOPS=eager`, a program that stores a new list under a condition in three nested loops did not end within 20 s. By default, the node's one compiler thread runs the same code.
- **Cause:** Each unrolled pass wraps the variable in another choice between shared parts. `find_growth` visited every path through them.
- **Fix:** It visits each object once. The two programs take 0.3 and 1.0 s.
- **Test:** `test_compilation_of_nested_choices_ends` in `tests/integration/test_loop_aliasing.py`
