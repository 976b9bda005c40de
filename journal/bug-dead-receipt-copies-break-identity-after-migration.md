# Unreachable receipt copies break identity after a migration (open)

Found by a tester (a model). A receipt stored before and after `migrate!` becomes two objects, from about the 42nd process with 1.6 MB: a regression from the distinct copies of receipts.

Cause: unreachable copies count toward `kMaxTotalSize` until they are freed, so only one of the nodes makes a copy.

No fix was attempted, for lack of time: it needs a collection before the store, or removal of the memory bound.

Test: `dead_receipt_copies_break_identity_after_migration`.
