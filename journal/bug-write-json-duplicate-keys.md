# Write json duplicate keys

- **Found by:** an independent model tester.
- **Symptom:** `write-json` wrote duplicate keys, which `read-json` refuses.
- **Cause:** Keys were not compared.
- **Fix:** It raises before it writes anything.
- **Cost:** A set of keys per object.
- **Tests:** tests/scheme/data/tables_test.scm
