# A reimport misses a helper that became private (open)

Found by a tester (a model). An existing procedure keeps calling the old helper that an unchanged macro names.

Cause: `record_macros` skips exported variables, and the new version has no export of that name.

No fix was attempted, for lack of time.

Test: `reimport_misses_helper_that_became_private`.
