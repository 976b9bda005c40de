# The history file changed the mode of a device

A model tester ran the REPL as root with `ALATE_HISTORY_FILE=/dev/null`, the usual way to keep no history. libedit sets the mode of the file that it saves to 0600, so /dev/null became
unusable for other users, and `apt` failed for the other work on that machine. The editor now keeps no history in a file that is not regular.

**Test:** `test_terminal.py::test_history_file_that_is_not_regular_keeps_its_mode`, with a named pipe.
