# Cached lookup hides migrated process

- **Found by:** an independent model tester.
- **Symptom:** For 3 s after `migrate!`, a node that was cut off from the former node got node-down.
- **Cause:** It cached the answer of the registrars, although an unreachable node can still move processes.
- **Fix:** Registrars pass later announcements to the nodes that cache such an answer.
- **Cost:** One frame per move and such node, for 6.5 s after its lookup.
- **Tests:** tests/cases/messages/cached_lookup_hides_migrated_process.py
