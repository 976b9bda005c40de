# A small put returned with one holder

- **Found by:** An independent model tester.
- **Symptom:** The second holder was full.
- **Cause:** An inline value skipped the reservation on the other holders.
- **Fix:** Every put reserves memory on every holder.
- **Cost:** One more round trip between servers for a put of up to 2 KiB.
- **Test:** `tests/cases/datasets/small_put_ignores_full_holder.py`.
