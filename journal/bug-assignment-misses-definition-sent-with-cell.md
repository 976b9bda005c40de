# `set!` missed a definition that had been sent with a cell

- **Found by:** A model tester.
- **Symptom:** After a second `define` and a send of a box, `set!` succeeded and the server kept the constant.
- **Cause:** Only the copy of an environment marked a binding as sent, and a view did not. A `define` of an equal value also cleared the mark without recording a change.
- **Fix:** A view marks each binding whose content it carries, and every `define` is a change. [The design](copies-and-changes-of-definitions.md).
- **Test:** The case `assignment_misses_definition_sent_with_cell`.
