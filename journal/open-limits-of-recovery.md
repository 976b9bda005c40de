# Limits of recoveries that stay

A model reviewer listed these from the manual and the journal. Each was examined again when [the recovery of services](recovery-of-service-files.md) changed.

| Limit | Verdict |
| --- | --- |
| A merge of two recovered clusters discards a put that had not seen a drop | The two histories have no order, and the manual promises that no unseen drop is undone. Keeping the put would break that. See [the versions](bug-merged-recoveries-undo-drop.md). |
| A drain can leave one verified replica, which is then damaged | Nothing is lost, since the drained disk has the file. Requiring two is impossible on two machines, and elsewhere makes each drain beside a stopped machine copy files. Not built. |
| After a single machine is restored from a copy, lookups omit a member for about 18 s | Every disk was rolled back, and the machine is declared alone. `cluster recover` avoids it. Not run again. |
| A put on three stores of two machines did not wait for a voter whose nodes are down | It no longer shows: `catalog/three_stores_on_two_machines_confirm_on_both`. |
| An unconfirmed put can be read and then lost | [Open](bug-unconfirmed-put-is-read-and-then-lost.md). |
| A learner that has crashed together with its voter records no clean stop, so it cannot be defragmented | Open: `operations/learner_refuses_defragment_after_clean_stop`. Trusting it needs a verification of its records, which only a serving member runs. A restart beside the running voter replaces its replica. |
