# Discarded lists broke the identity of the elements of a short list

- **Found by:** A model tester.
- **Symptom:** After about 250 lists of 100 stores had been discarded, an element of a remote read was not in the next read.
- **Cause:** The checkpoints of garbage counted toward the node's limit, and their growth started no collection.
- **Fix:** A growth of 4,096 checkpoint entries wakes the node collector and starts a cycle.
- **Cost:** More cycles during such a workload. The collector is concurrent, so garbage still counts until a cycle frees it.
- **Test:** The case `discarded_lists_break_identity_in_short_list`.
