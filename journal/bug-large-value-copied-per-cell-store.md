# Each store in a cell transferred an unmodified large value again

- **Found by:** An independent model tester.
- **Symptom:** 12 stores of one 16 MB vector transferred 192 MB.
- **Cause:** Only messages and task captures moved large structures into segments.
- **Fix:** A store moves a large structure that seems to have been sent before, so later stores refer to it. A first
  store does not, because the node would hold the value twice.
- **Cost:** A store traverses its operand twice. A moved value is held twice on the writer's node.
- **Test:** `tests/cases/values/large_value_copied_per_cell_store.scm`.
