# A task aliases a receipt and its returned copy

Found by a tester (a model). Two distinct captured vectors were `eq?` in a task: a regression from the distinct copies of receipts.

Cause: at the size limit, `separate_receipts` replaced one receipt by its existing copy and left a receipt of that copy, which was then rebound to the same copy.

Fix: the chosen copies count as used instances, for task captures, cell stores and remote updates. It costs one more instance in that situation.

Test: `task_aliases_receipt_and_returned_copy`.
