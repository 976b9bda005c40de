# A corrupt key gave a name two values

- **Found by:** an independent model tester.
- **Symptom:** After a crash of all machines, one voter did not find a dataset and confirmed another value.
- **Cause:** A checksum was verified only when its record was read, and the corrupt key was no longer in the
  range that nodes read.
- **Fix:** After a crash a member reads all its records before it serves (`record_verifier.h`), and counts as
  damaged if a checksum fails. That needs no majority of equal hashes, so it also works with two voters up.
- **Cost:** After a crash of a majority, the catalog returns only after one scan.
- **Test:** `tests/cases/catalog/corrupt_catalog_key_gives_two_values.py`
