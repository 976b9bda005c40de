# A full node blocked the replacement of a holder

- **Found by:** An independent model tester.
- **Symptom:** Datasets kept one holder although another node had room.
- **Cause:** Every node computed the same single substitute.
- **Fix:** A substitute without memory adds its id to the record, and the placement skips it.
- **Cost:** An optional last field in the metadata of a dataset.
- **Test:** `tests/cases/datasets/full_substitute_blocks_holder_replacement.py`.
