# An exit hid failed socket output

A model reviewer listed this from the manual's caveats: a write that failed in the background was never reported, and the client exited with 0. The old reason was that a successful write
proves no delivery either. But here the loss is known. A connection that ends with a failed write, for which no operation has raised, now leaves a message for the exit, as a file does.
A server logs it when it stops.

**Test:** `test_sockets.py::test_exit_reports_output_that_has_failed_without_raising`.

A model tester of that change found output that had reached the kernel and was then reset (`connectors/exit_hides_reset_of_unacknowledged_output`): the discarding of input had consumed the error.
A reset with unacknowledged bytes now counts as a failed write.
