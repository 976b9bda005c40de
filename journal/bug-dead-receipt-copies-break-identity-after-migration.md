# Unreachable receipt copies broke identity after a migration

- **Found by:** A model tester. It was a regression from [the distinct copies of receipts](bug-large-private-copies-are-aliased-in-cell.md).
- **Symptom:** A receipt stored before and after `migrate!` became two objects, from about the 42nd process with 1.6 MB.
- **Cause:** Each store decided anew whether to copy, by a total that includes unreachable copies, so only one of the nodes made a copy.
- **Fix:** The first store of a receipt decides, and the decision migrates in the receipt id. The limit also grows with the memory share.
- **Cost:** Repeated stores may exceed the limit, up to twice its value and one copy. Beyond that they still differ from the first.
- **Test:** The case `dead_receipt_copies_break_identity_after_migration`.
