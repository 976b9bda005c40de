# A put fails if its client sleeps

- **Found by:** A tester, which is a model.
- **Symptom:** A `dataset-put!` that was in progress during a sleep of 5 s raised node-down for a live server.
- **Cause:** Every server had ended the client's epoch. The put took each unanswered attempt for a failure of its coordinator, until too few holders were left.
- **Fix:** Such an attempt is repeated at the same coordinator. A put that was not applied also waits for the client's network, as a read does.
- **Cost:** For 30 s after a wake, a put without a quorum waits instead of raising within 5 s.
- **Failed attempts:** Repeating only the attempts that began before the wake failed 2 of 5 runs: an attempt can begin in the old epoch just after it.
- **Test:** `put_fails_after_client_sleep`.
