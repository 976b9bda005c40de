# A list of 50 orders lost the identity of its elements

- **Found by:** A model tester.
- **Symptom:** Each step consed an order onto a shared list and deleted the oldest by `eq?`. At step 321, the remote update deleted nothing.
- **Cause:** An order shared a segment with the pair that held it, so it kept the replaced list alive. All earlier lists counted toward the limits of a bundle.
- **Fix:** A store that reaches other stores by very many paths puts its small parts in a segment of their own, as a large content does.
  The [collection of checkpoints](bug-discarded-lists-break-identity-in-short-list.md) then frees the replaced lists.
- **Cost:** One more segment per such store. Updates of a persistent tree in a cell take 20% to 40% longer.
- **Failed attempts:** The split with a collector that only polled the number of checkpoints failed at step 628.
- **Test:** The case `short_order_book_loses_identity`.
