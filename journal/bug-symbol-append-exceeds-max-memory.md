# Symbol append exceeds max memory

- **Found by:** an independent model tester.
- **Symptom:** `symbol-append` built a 1 GB name on a node limited to 128 MB.
- **Cause:** It did not check the size of its temporary string.
- **Fix:** It does, for each part.
- **Cost:** None.
- **Tests:** tests/cases/language/symbol_append_exceeds_max_memory.py
