# Ctrl-C ended the following form through a linked worker

- **Found by:** A model tester.
- **Symptom:** After Ctrl-C, the next form failed with the error of a linked worker whose `call` had lost its peer.
- **Cause:** Only the reason `killed` from the interrupted evaluation was ignored. An exit signal that went through an outbox also lost the tag that
  names its evaluation.
- **Fix:** Every reason from that evaluation is ignored, and a tagged signal bypasses the outboxes.
- **Cost:** The exit of a process that is linked to its client takes the node's lock.
- **Failed attempts:** Ignoring every reason was not enough, because of the lost tag.
- **Test:** `tests/cases/language/interrupted_call_fails_following_form.py`.
