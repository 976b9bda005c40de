# `decommission` waited forever while another voter was lost

- **Found by:** an independent model tester.
- **Symptom:** It said that the move continued, with all three still voters.
- **Cause:** The planner considered only the least preferred surplus voter, whose removal would have ended the
  quorum.
- **Fix:** It removes the least preferred one whose removal keeps the quorum.
- **Test:** `tests/cases/catalog/decommission_stalls_after_voter_loss.py`
