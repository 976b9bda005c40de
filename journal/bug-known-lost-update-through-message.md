# Updates were lost if the value came in a reply or as the result of a job

- **Found by:** The limits of the manual listed it, and an independent model tester reproduced it.
- **Symptom:** `(set-box! b (+ (call reader 'read) 1))` overwrote a concurrent update with no error, and so did a job's result.
- **Cause:** The storing process had made no read to check.
- **Fix:** A reply carries its sender's last reads since its previous reply, and a job's result those of the job. They count as
  the receiver's reads, as a task's do. The value is wrapped only if there are such reads, so stored results keep their format
  otherwise.
- **Cost:** A reply after a read scans the log of its sender.
- **Plain messages:** See bug-lost-update-through-plain-message.md.
- **Test:** The case `known_lost_update_through_message`, and `tests/scheme/cluster/lost_updates_test.scm`.
