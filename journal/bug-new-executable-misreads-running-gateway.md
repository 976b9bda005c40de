# A new executable misread the running processes of an earlier release

- **Found by:** an independent model tester.
- **Symptom:** Between the installation and the stop, `cluster status` showed wrong figures, and `cluster restart` stopped a node that
  it could not start again.
- **Cause:** The local sockets exchange no version.
- **Fix:** The name of the gateway's socket has the wire version. If it differs, `status` warns and omits the catalog, and `restart` refuses.
- **Cost:** None.
- **Test:** `test_processes_of_another_wire_version_are_reported_and_not_restarted`
