# A drain let a daemon take a live daemon's name

- **Found by:** a model tester.
- **Symptom:** A standby that moved first registered the name of its primary.
- **Cause:** `register!` ignored the names that the draining node had announced.
- **Fix:** It raises for them, unless the name had another holder on the destination or was unregistered there.
- **Cost:** If the draining node fails, a process that no link or monitor tells finds the name taken for up to 4 s.
- **Tests:** `tests/cases/migration/drain_lets_daemon_take_live_name.py`
