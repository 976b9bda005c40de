# A reload missed a built-in in an unchanged macro

- **Found by:** The [journal](redefinition-and-shared-cells.md) had it as a gap, and the manual as a caveat.
- **Symptom:** After a library began to define `round`, existing uses of its macro kept the built-in, and new ones did not.
- **Cause:** A built-in is inlined, so it has no forwarder that a reload could redefine.
- **Fix:** When an import replaces a macro by one with the same rules that no longer names a built-in, the users of that built-in are expanded again, and importing libraries are reloaded. Stamps have a key for each built-in that a library's macro has inserted,
  so a process that lacks the new code raises.
- **Cost:** A procedure that names nothing but such a built-in now has a stamp.
- **Test:** The case `reload_misses_builtin_in_unchanged_macro`.
