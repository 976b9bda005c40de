# A task lost an update that depended on a getter

- **Found by:** The model that fixed [a related bug](bug-lost-update-through-local-task-helper.md).
- **Symptom:** A task or a receiver stored a stale value, if a getter had read it before the cell's first send, or if it depended on a later read too.
- **Cause:** The read of an unshared cell is not logged. A send named only the cells that its own procedure reads, each for one variable.
- **Fix:** It also names the cells of callees, which its closure reaches already, and does so for each variable. They stand only for a read before the first send.
- **Cost:** A test per cell and send, and a second traversal of the message while such a cell is unshared. A procedure follows 256 such reads.
  A getter's read in a branch that was not taken causes a conflict if the process read the cell elsewhere before its first send.
  So does a box that the expression only names, if a callee reads a box through a parameter.
- **Failed attempts:** None.
- **Test:** The case `lost_update_through_getter_before_first_send`.
