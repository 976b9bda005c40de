# `define` silently missed a procedure in a shared cell

- **Found by:** An independent model tester.
- **Symptom:** After a map had used a variable with a list of procedures, they ignored later definitions, also in the
  owner.
- **Cause:** Storing in a shared cell is a send, and a sent closure keeps its definitions, because other processes may
  be running it.
- **Fix:** Sharing a cell and storing in one mark each binding that the content reaches. The next `define` of a marked
  binding prints a warning that names the cell.
- **Cost:** A store of a closure traverses it twice. The warning also appears if the cell has been overwritten since.
- **Limits:** The procedure still keeps the old definition. Updating it would make `define` a write to a cell of any
  node, and would change running processes.
- **Test:** `tests/cases/values/redefinition_misses_shared_cell.py`.
