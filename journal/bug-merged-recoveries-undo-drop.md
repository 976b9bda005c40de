# A merge of two recovered clusters undid a drop

- **Found by:** a model developer, as the cost of [an earlier fix](bug-third-recovery-loses-repeated-put.md). Reproduced on real nodes.
- **Symptom:** Two machines were recovered separately. One dropped a name and put it again, and the other dropped it later. After the first followed
  a recovery of the second, the dataset existed.
- **Cause:** The revisions of the marker and the tombstone were compared, although neither cluster descends from the other.
- **Fix:** A tombstone, and a record that was put over one, have a time. Each is at least that of the entry that it replaces, so no clock reverses
  an order that a cluster has seen. The times decide only for a marker of a cluster that is not in the catalog's history.
- **Cost:** 7 bytes in each, as optional last fields. Entries of 0.2.0 have none, and count as older.
- **Limit:** Operations in separate clusters that are closer in time than the error of the clocks can be ordered either way. Nothing else records their order.
- **Test:** `tests/cases/datasets/merged_recoveries_undo_drop.py`

## Versions in place of times

That limit was a wrong answer: a fast clock on the machine with the put undid a later drop. Independent histories have no order, so none is guessed now.

| Option | Verdict |
| --- | --- |
| Keep every name dropped whose marker is from an unknown cluster | Rejected. It loses a put that followed a drop from before the recoveries (`third_recovery_loses_repeated_put`). |
| The put names the tombstone that it replaced | Rejected on paper. After a second drop and put it no longer names the first. |
| **A version vector by cluster id** | Chosen. A recovery makes a new id, so an id has one history. It takes 9 bytes for each id in which the name changed. |

A put that does not include the drop's version loses, and is logged. That discards a confirmed put which, by the wall clock, may have come last.
It is the lesser harm: the name's owner did drop it, the log names it, and an equal put restores it. A resurrected name would tell nobody.
The times of 0.3.0 remain as one frozen component of the vector, so two entries that it wrote compare as before.
`name_version_test.cpp` compares the vectors with sets of changes, over random trees of recoveries.
