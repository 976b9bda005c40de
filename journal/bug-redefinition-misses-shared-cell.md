# `define` silently missed a procedure in a shared cell

- **Found by:** An independent model tester.
- **Symptom:** After a map had used a variable with a list of procedures, they ignored later definitions, also in the
  owner.
- **Cause:** Storing in a shared cell is a send, and a sent closure keeps its definitions, because other processes may
  be running it.
- **Fix:** Sharing a cell and storing in one mark each binding that the content reaches. The next `define` of a marked
  binding prints a warning that names the cell.
- **Cost:** A store of a closure traverses it twice. The warning also appears if the cell has been overwritten since.
- **Still open:** The procedure keeps the old definition. Three promises conflict: a running process that holds the cell keeps its
  definitions, the owner's procedures follow `define`, and both read one content. Rewriting the content breaks the first, and makes
  the new definition's data read-only. Raising in `define` would stop every reload of a file that defines a procedure before it
  defines the variable again. Neither was built.
- **Test:** `tests/cases/values/redefinition_warns_of_shared_cell.py`. `redefinition_misses_shared_cell.py` is an expected failure.
