# Paused relay disconnects clients

- **Found by:** an independent model tester.
- **Symptom:** Two clients saw each other as down for as long as the machine that relayed for them was paused.
- **Cause:** A relay was given up only if its connection closed, and a paused machine keeps it open.
- **Fix:** A router checks a relay that is in use every 0.6 s, and searches again if a check is unanswered.
- **Cost:** One small frame each way per check.
- **Tests:** tests/cases/messages/paused_relay_disconnects_clients.py
