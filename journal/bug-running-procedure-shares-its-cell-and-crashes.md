# A running procedure that shared its own cell crashed the node

**Found by** a model tester of another fix. **Test:** `cells/running_procedure_shares_its_cell_and_crashes`.

At the REPL, a pricer in an assigned variable mapped itself over a book, and the node died of SIGSEGV when its frame resumed. The first send of a cell redirects every reference to a
closure in it to a stub. That included register 0 of the frames that were running the closure, from which a frame takes its code and free variables.

| Option | Why not |
| --- | --- |
| Give each such frame a private copy before the redirection | Frames are also in the heap, in continuations that only a scan of the whole heap finds. A first send avoids that scan on purpose. |
| Have the collector treat that slot differently | The index of referrers sees slots, not objects. |

A stub makes only a tail call, so it is never a caller. A frame whose closure is a stub, and whose instruction is not in the stub, therefore continues with the stub's target. The scan of the
stack applies that, and so does each restoration of a saved frame, for one test of a flag. Such a call keeps the definitions that it had at that send until it returns.
