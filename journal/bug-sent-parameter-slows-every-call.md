# Passing the reads of arguments slowed code that shares nothing

- **Found by:** A model tester of the fix for [arguments](bug-lost-update-through-argument.md), which caused it.
- **Symptom:** A recursion or loop was 13 to 40 times slower if a branch of its procedure could send a parameter, or if it called the
  setter of an unshared variable with a value from a shared one.
- **Cause:** Every call passed reads that nothing could use.
- **Fix:** A recursive call passes none for messages, as a loop does not. An unshared variable is passed only for a capture, or with code that stores.
  A setter of one top-level cell, or of a box that is its argument, gets reads only if that cell is shared.
- **Cost:** A message no longer carries a read through [an argument that a recursion computes](bug-lost-update-through-recursive-helper.md). A possible sender still gets the reads of a shared cell or an unshared box, and a loop
  of such calls is not vectorized.
- **Test:** The cases `sent_parameter_slows_every_call` and `shared_read_slows_private_setter`.
