# A killed process wrote a cell after its `down` message

- **Found by:** a model tester.
- **Symptom:** The write replaced the content that the watcher had stored, through another node, after the exit.
- **Cause:** A write that waited behind another request of its node was sent even if its process had ended.
- **Fix:** It is sent as a read. A write that has already left its node may still be applied.
- **Cost:** One lookup of a process per remote write.
- **Test:** `tests/cases/cells/killed_process_writes_cell_after_down.scm`
