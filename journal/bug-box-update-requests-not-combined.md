# Each remote box-update! was a request

- **Found by:** An independent model tester.
- **Symptom:** 20,000 processes on two nodes made 20,002 requests at the home.
- **Cause:** Updates bypassed the combiner.
- **Fix:** They have a combiner of their own, so that reads do not wait for them. The home runs each in a process, and replies
  when all of a request have ended.
- **Cost:** An update returns only when the others of its request have run.
- **Test:** The case `box_update_requests_not_combined` in `tests/cases`.
