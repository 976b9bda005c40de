# Ctrl-C ended the following form through a linked worker

- **Found by:** A model tester.
- **Symptom:** After Ctrl-C, the next form failed with the error of a linked worker whose `call` had lost its peer.
- **Cause:** Only the reason `killed` from the interrupted evaluation was ignored. An exit signal that went through an outbox also lost the tag that
  names its evaluation.
- **Fix:** Every reason from that evaluation is ignored, and a tagged signal bypasses the outboxes.
- **Cost:** The exit of a process that is linked to its client takes the node's lock.
- **Failed attempts:** Ignoring every reason was not enough, because of the lost tag.
- **Test:** `tests/cases/language/interrupted_call_fails_following_form.py`.

## A second cause

The case still failed in 3% to 12% of the runs when 16 ran at once. A fence is sent to the servers at once, but kills the client's own owners on a background thread.
If a worker's exit arrived first, the main process recovered before its owner was marked, did not record the scope, and died again from the next worker. It now also asks whether the scope is fenced.
The background thread could also kill the main process after it had left the scope, so it checks the owner again under the process's lock.
