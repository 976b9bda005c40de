# With two machines, an unconfirmed put can be read and then lost

- **Found by:** a model reviewer, from the manual.
- **Symptom:** The learner fails during a put, which raises `unknown`. Clients list and read the dataset. The voter's disk is then lost, and after a recovery on the learner the name is free.
- **Cause:** The voter commits alone. Only the writer waits for the second disk.
- **Still open.** These designs were worked out, and none was built:

| Option | Obstacle |
| --- | --- |
| Reads wait until the learner has the revision of what they return | Repairs and changes of holders rewrite confirmed records, and need one disk. So confirmed datasets would become unreadable while the learner is down. |
| Only records of flagged transactions wait | A write that the learner's own gateway has just confirmed looks the same to the voter. Under load, nearly every crash of the learner would fail each listing until it returns, against the promise that the catalog works without it. |
| Either of those | Watches, and so markers and holders, also deliver the record. They would have to stop at that revision, which stops repairs too. |
| Undo the write once the learner is known to be down | The learner may have confirmed it. |

- **Test:** `catalog/unconfirmed_put_is_read_and_then_lost` is an expected failure.
