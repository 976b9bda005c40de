# A nest made a wrong value for an empty list

- **Found by:** a model developer, with a model tester's generator of random loops: 2 of 3,855.
- **Symptom:** In a nest, `(make-list 0 x)`, `(iota 0)` and `vector->list` of an empty vector did not return the empty list.
- **Cause:** A nest unrolls the loop over the elements for the profiled length. `tabulate_list` creates its list in the first pass, so with none it made a view of an unrelated virtual object.
- **Fix:** With no pass, the result is the empty list. The unrolling has checked the length.
- **Test:** `test_nest_makes_an_empty_list` in `tests/integration/test_loop_aliasing.py`
