# Later monitor hides lost message

- **Found by:** an independent model tester.
- **Symptom:** A sender whose message was lost waited in `recv` forever if it had monitored the live target.
- **Cause:** `recv` assumed that any link or monitor of the target or its node was about to report the failure.
- **Fix:** It waits 5 s for that report, and then raises.
- **Cost:** The error is 5 s late in this case.
- **Tests:** tests/cases/messages/later_monitor_hides_lost_message.py
