# A new promise in a shared variable gave the value of the old one

- **Found by:** An independent model tester.
- **Symptom:** A process on another node that forced the variable got the first promise's value for ever.
- **Cause:** The content hash of a segment served as its identity. Equal promises became one object on the reader's
  node, and `force` keys its results by object.
- **Fix:** The hash of a frozen value, a cell content or a moved large value covers a unique id of its segment, which
  forwarding keeps. A list that is merged for a read derives its id from its parts, so two reads of one version agree. A
  frozen value from the stored format uses its position in the file.
- **Cost:** 8 bytes per segment. Equal values that were frozen, stored or moved separately are transferred separately.
- **Test:** `tests/cases/values/replaced_promise_in_cell.scm`.
