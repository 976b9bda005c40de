# A drain took time quadratic in daemons and names

- **Found by:** a model tester.
- **Symptom:** With 1,000 daemons of 100 names each, a drain timed out, and SIGTERM lost daemons.
- **Cause:** Each daemon's snapshot visited and sent all announced names.
- **Fix:** An exit or `unregister!` sends only its own names, before it becomes visible.
- **Cost:** During a drain, each of those takes the node lock and sends one request.
- **Tests:** `drain_is_quadratic_in_daemons_and_names.py` and `sigterm_loses_daemons_with_many_names.py` in `tests/cases/migration`
