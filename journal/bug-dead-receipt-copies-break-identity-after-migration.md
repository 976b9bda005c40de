# Unreachable receipt copies break identity after a migration

Found by a tester (a model). A receipt stored before and after `migrate!` becomes two objects, from about the 42nd process with 1.6 MB: a regression from the distinct copies of receipts.

Cause: unreachable copies count toward `kMaxTotalSize` until they are freed, so only one of the nodes makes a copy.

Failed attempt (83103e0b): the first store of a receipt decided whether to copy, the decision migrated in the receipt id, and repeated stores could use twice the limit.
The case passed only because that commit also raised the limit, which [broke other programs](bug-receipt-copies-exceed-share-of-smaller-server.md).
With the limit back at 64 MB, it failed at process 83 in three runs of three, so all of it was undone. A fix needs a collection before the store, or removal of the memory bound.

Test: `dead_receipt_copies_break_identity_after_migration`.

What is open above has since been closed: see [identity](identity.md).
